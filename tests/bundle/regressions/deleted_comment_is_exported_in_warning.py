"""A bundle holds a comment that the author deleted before the exported run, in the saved text of a warning.

Promise: a bundle holds no value of an earlier run, and no deleted source text or comment (the changelog).
Trigger: a line with a private comment raises a warning, which quotes the line. The author deletes the comment and runs again. A comment is
  part of no identity, so the cell is restored with its old output. With --task, the line is in a task.
Cause, before the fix: `bundle/sources.py` reduces only the sources in sidecars, and not the lines that saved outputs quote.
Control: the line raises no warning.
"""

# cases: default --task

import sys

from tests.support.scenarios.bundle_exchange import NAME, read_bundle
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

SECRET = "qzjxkvwp73914628Tb5n"


def search_bundle(workspace):
    statement = "len('a')" if IS_CONTROL else "warnings.warn('division by zero')"
    for comment in (f"  # The password is {SECRET}", ""):
        cells = [statement + comment]
        if "--task" in sys.argv:
            cells = [f"@recell.task\ndef divide():\n    {statement}{comment}", "divide.submit().result()"]
        workspace.write_notebook("analysis.ipynb", ["import warnings, recell", *cells])
        workspace.require_command("run", "analysis.ipynb", "--name", NAME)
    workspace.require_command("export", NAME, bundle_path := workspace.root / "bundle")
    return "absent", "present" if SECRET.encode() in read_bundle(bundle_path) else "absent"


run_in(Workspace, search_bundle)
