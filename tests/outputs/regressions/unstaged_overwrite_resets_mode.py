"""A task that overwrites a private file and then creates a symbolic link makes that file world-readable.

Promise: the mode of an existing file stays as it is (docs/outputs.md#permissions).
Trigger: the task rewrites a file of mode 600, and then makes an unstaged change.
Cause: tracing/outputs/overlay.py `materialize_all` unlinks the real file, and `_materialize_file` gives the staged
one the permissions of a new file.
Control: the task creates no link.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys
    from pathlib import Path
    import recell

    @recell.task
    def write_table(should_link):
        Path("private.csv").write_text("new")
        if should_link:
            os.symlink("private.csv", "latest.csv")

    write_table.submit(sys.argv[1] == "link").result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("private.csv", "old")
    path = workspace.directory / "private.csv"
    path.chmod(0o600)
    workspace.get_python_output("program.py", "write" if IS_CONTROL else "link")
    return "0o600", oct(path.stat().st_mode & 0o777)


run_in(TaskWorkspace, run_scenario)
