"""A cell is restored although a link through which it read now leads to its own output.

Promise: a run gives the result of a fresh one. Saved work executes again if links now make two of its paths one entry.
Trigger: a cell writes `run2/done` and then lists `latest`, a link to the empty `run1`. The user empties `run2` and points `latest` at it.
  The listing is still empty before the cell, so the cell is restored and prints []. With --file, the link is one to a file.
Cause, at the time: `check_aliases` (tracing/outputs/aliases.py) returns early unless the path of an *output* has a link, and `resolve_entry` does
  not follow an input's last component. A link in the path of an input is never compared with the outputs.
Control: the link keeps its target.
"""

# cases: default --file

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

IS_FILE = "--file" in sys.argv
EXPRESSION = "os.path.exists('latest')" if IS_FILE else "os.listdir('latest')"
SOURCE = f"import os, pathlib\npathlib.Path('run2/done').write_text('1')\nprint({EXPRESSION})"


def check_second_run(workspace):
    link, suffix = workspace.directory / "latest", "/done" * IS_FILE
    for name in ("run1", "run2"):
        (workspace.directory / name).mkdir()
    link.symlink_to(f"run1{suffix}")
    workspace.write_notebook("analysis.ipynb", [SOURCE])
    workspace.require_command("run", "analysis.ipynb")
    (workspace.directory / "run2/done").unlink()
    if not IS_CONTROL:
        link.unlink()
        link.symlink_to(f"run2{suffix}")
    actual = workspace.require_command("run", "analysis.ipynb").stdout.strip()
    return workspace.get_python_output("-c", SOURCE), actual


run_in(Workspace, check_second_run)
