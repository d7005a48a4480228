"""A task fails if it creates a directory between two maps whose tasks append to a log.

Promise: a task gives the result of a local call. Release 0.2.0 does.
Trigger: a parent maps tasks that append, calls `os.mkdir`, and submits more tasks. A file that is open for writing
at the second submission, such as a NamedTemporaryFile, has the same effect. There is no fault.
Cause: the second submission asks for a restart without staging, which execution/worker/claims.py
`authorize_update` refuses because nested tasks have updated a file.
Control: the parent creates the directory before its first map.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys
    import recell

    @recell.task
    def process_year(year):
        with open("progress.log", "a") as file:
            file.write(f"{year} ")

    @recell.task
    def process_model(is_early):
        if is_early:
            os.mkdir("results")
        process_year.map([2001]).result()
        if not is_early:
            os.mkdir("results")
        process_year.map([2002]).result()

    process_model.submit(sys.argv[1] == "early").result()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.get_python_output("program.py", "early" if IS_CONTROL else "late", may_fail=True)
    return "2001 2002 ", workspace.read_file("progress.log")


run_in(TaskWorkspace, run_scenario)
