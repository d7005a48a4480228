"""A task that builds a file in place and then renames it executes twice, or fails, with no fault.

Promise: a task gives the result of a local call, and one that updated a file in place is not retried.
Trigger: the task appends to a new temporary file, creates an SQLite database or updates an existing file. It then
calls `os.replace` on that file. Release 0.2.0 gives the expected result.
Cause: the update is real and the rename is staged. client/matching.py checks the state in which the task first saw
the source as a precondition of its deletion. The task's own update has changed that state.
Control: the tasks do not rename their files.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import contextlib, os, sqlite3, sys
    import recell

    @recell.task
    def write_table(name, should_rename):
        if name == "database":
            with contextlib.closing(sqlite3.connect(name)) as connection:
                connection.execute("create table rows (year)")
        else:
            with open(name, "a" if name == "appended" else "r+") as file:
                file.write("2001\\n")
        if should_rename:
            os.replace(name, name + ".final")
        return "ok"

    for name in ("appended", "database", "updated"):
        try:
            print(write_table.submit(name, sys.argv[1] == "rename").result())
        except Exception as error:
            print(type(error).__name__)
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.write_file("updated", "1999\n")
    results = workspace.get_python_output("program.py", "keep" if IS_CONTROL else "rename").split()
    suffix = "" if IS_CONTROL else ".final"
    texts = [workspace.read_file(name + suffix) for name in ("appended", "updated")]
    return (["ok"] * 3, ["2001\n"] * 2), (results, texts)


run_in(TaskWorkspace, run_scenario)
