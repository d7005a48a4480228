"""A restored cell does not repeat a `chmod` that changed nothing when it was saved.

Promise: after a run, the files are as a fresh run would leave them (docs/outputs.md).
Trigger: a cell calls `chmod +x` on a file that is already executable. The file then loses that bit.
Cause: tracing/recording/recorder.py `record_mode_change` records neither an effect nor the mode as an input if the
file has the requested mode.
Control: the file is not executable before the first run either.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios

CELLS = ["!chmod +x convert.sh"]
SETUP = "echo 'echo 1' > convert.sh" + ("" if "--control" in sys.argv else "; chmod +x convert.sh")
check_scenarios({"chmod": [SETUP, Run(CELLS), "chmod -x convert.sh", Run(CELLS)]})
