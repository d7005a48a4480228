"""A cell keeps the result of the old program after the program that it runs has become another one.

- "PATH": the notebook puts `model-1/` or `model-2/`, in its own directory, on PATH. Editing that reruns no `!model`.
- "explicit path": the cell runs `../model-2/model`, whose directory is on PATH behind another `model`. Replacing
  that file reruns nothing.

Cause: tracing/recording/recorder.py `Recorder.record_execution`. Under a root it records only the file that was
found, not the search (policy.py leaves those entries out of `program_directories`). Elsewhere on PATH it records only
the search, even if the path was explicit.
Control: the first case has its programs outside the notebook's directory, and the second does not set PATH.
"""

import sys

from harness import Run, check_scenarios

is_control = "--control" in sys.argv
SETUP = "mkdir notebooks model-1 model-2; cp /bin/true model-1/model; cp /bin/false model-2/model"
PREPEND_PATH = "import os\nos.environ['PATH'] = os.path.abspath({!r}) + ':' + os.environ['PATH']".format
PRINT_STATUS = "import subprocess\nprint(subprocess.call([{!r}]))".format

directory, prefix = ("notebooks", "../") if is_control else (".", "")
path_runs = [
    Run([PREPEND_PATH(f"{prefix}model-{version}"), "!model; echo $?"], directory=directory) for version in (1, 2)
]
path_cells = [] if is_control else [PREPEND_PATH("../model-2"), PREPEND_PATH("../model-1")]
explicit_run = Run([*path_cells, PRINT_STATUS("../model-2/model")], directory="notebooks")
check_scenarios(
    {
        "PATH": [SETUP, *path_runs],
        "explicit path": [SETUP, explicit_run, "cp /bin/true model-2/model", explicit_run],
    }
)
