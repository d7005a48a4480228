"""With no inotify instance left, a cell whose subprocess consumes piped input is saved, and restored for other input.

Symptom: `echo 30 | recell run` and then `echo 32 | recell run` both print 30, with exit status 0.
Trigger: the account has reached `fs.inotify.max_user_instances` (128 by default), or `max_user_watches` with --watches, as editors
  on a login node do. The script sets that limit to 0 in a user namespace of its own, so no other process is affected.
Former cause (read from the code; the control confirms the trigger): notebook/ipython/standard_input.py, `StandardInputWatch.__init__`,
  suppresses the error of `inotify_init1` and ignores the result of `inotify_add_watch`. `record_reads` then reports nothing.
With --slow-writer, the text arrives after the run has started. --control leaves the limit as it is.
"""

# cases: default --watches --slow-writer
# requires: mounts

import sys
from pathlib import Path

from tests.support.scenarios.script import IS_CONTROL, require_condition, restart_under
from tests.support.scenarios.workspace import Workspace, run_in, write_notebook

LIMIT_PATH = Path(
    "/proc/sys/user", "max_inotify_watches" if "--watches" in sys.argv else "max_inotify_instances"
)
DELAY = "sleep 5; " * ("--slow-writer" in sys.argv)
CELLS = ["import subprocess", "print(subprocess.check_output(['cat'], text=True).strip())"]


def compare_outputs(workspace):
    require_condition(Path("/proc/self/uid_map").read_text().split()[2] == "1", "no private user namespace")
    if not IS_CONTROL:
        LIMIT_PATH.write_text("0")
    write_notebook(workspace.directory / "analysis.ipynb", CELLS)
    expected = ["30", "32"]
    return expected, [
        workspace.get_output("sh", "-c", f"({DELAY}echo {text}) | recell run analysis.ipynb")
        for text in expected
    ]


restart_under("unshare", "--map-root-user")
run_in(Workspace, compare_outputs)
