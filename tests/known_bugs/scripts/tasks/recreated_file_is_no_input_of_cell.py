"""A cell is restored although the file that its task read has changed, and the user's new content is replaced.

Promise: BRIEF-3, IN-1, CELL-1, OUT-1.
Trigger: a task reads a file and moves it to an archive. The cell then creates an empty file at that path. The user
puts new values there and runs the notebook again.
Cause: the path is absent when the cell opens it, so it is in `trace.new_paths`. `_is_own_output`
(tracing/observations/nested_work.py) then drops the task's observation of it, although that read came first.
Control: the cell does not create the file.
"""

from harness import IS_CONTROL, require_equal, run_case

DEFINITION = """
import os, pathlib, recell
@recell.task
def archive_values():
    total = sum(map(int, pathlib.Path("incoming.txt").read_text().split()))
    os.replace("incoming.txt", "archive.txt")
    return total
"""


def check_total(workspace):
    source = "print(archive_values.submit().result())"
    if not IS_CONTROL:
        source += '\npathlib.Path("incoming.txt").write_text("");'
    workspace.write_notebook("analysis.ipynb", [DEFINITION, source])
    workspace.write_file("incoming.txt", "1 2")
    require_equal(workspace.run_process("recell", "run", "analysis.ipynb"), "3", "the first total")
    workspace.write_file("incoming.txt", "10 20 30")
    output = workspace.run_process("recell", "run", "analysis.ipynb")
    return ("60", "10 20 30"), (output, workspace.read_file("archive.txt"))


run_case(check_total)
