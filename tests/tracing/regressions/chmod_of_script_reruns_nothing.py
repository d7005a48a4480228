"""After `!./convert.sh` failed with "Permission denied", `chmod +x convert.sh` reruns nothing.

The failure is restored, the script never runs, and later cells keep using the outdated file.
Conversely, a cell `!chmod +x convert.sh` that changed nothing in its first run is restored without effect after the
script was replaced by a version without that mode.

Cause: tracing/recording/recorder.py `Recorder.record_execution` records only the program's content, and not that
`execve` was denied. `record_mode_change` records no mode if the file already has it.
Control: the script is always executable.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios

SETUP = r"echo old > result.txt; printf '#!/bin/sh\necho new > result.txt\n' > convert.sh"
MAKE_EXECUTABLE = "chmod +x convert.sh"
run = Run(["!./convert.sh", "print(open('result.txt').read())"])
keep_executable = MAKE_EXECUTABLE if "--control" in sys.argv else "true"
REPLACE_SCRIPT = "sed s/new/NEW/ convert.sh > next.sh; mv next.sh convert.sh"
chmod_run = Run([f"!{MAKE_EXECUTABLE}", *run.cells])
check_scenarios(
    {
        "denied": [SETUP, keep_executable, run, MAKE_EXECUTABLE, run],
        "chmod cell": [SETUP, MAKE_EXECUTABLE, chmod_run, REPLACE_SCRIPT, keep_executable, chmod_run],
    }
)
