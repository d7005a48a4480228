"""A task that appends to a temporary file, renames it and then fails is retried, and its rows are doubled.

Trigger: `retries=1`. The task appends rows to `table.tmp`, calls `os.replace("table.tmp", "table.csv")`, and
raises a transient error once. Two local calls leave each row once.
Cause: the append is real and the rename is staged. tracing/recording/recorder.py `_classify_updates` skips a
path that the task later removed, so `modified_in_place` is empty and execution/worker/results.py
`_resolve_attempt` allows the retry. The discarded rename leaves `table.tmp`, to which the retry appends.
Control: there is no transient error.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import os, sys
    import recell

    @recell.task(retries=1)
    def write_table(fault_path):
        for year in (2001, 2002):
            with open("table.tmp", "a") as file:
                file.write(f"{year}\\n")
        os.replace("table.tmp", "table.csv")
        if os.path.exists(fault_path):
            os.remove(fault_path)
            raise OSError("transient error")

    try:
        write_table.submit(sys.argv[1]).result()
        print("returned")
    except OSError:
        print("raised")
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    fault_path = workspace.ignored_directory / "fault"
    if not IS_CONTROL:
        fault_path.touch()
    if workspace.get_python_output("program.py", fault_path) == "raised":
        return "not retried", "not retried"
    return "2001\n2002\n", workspace.read_file("table.csv")


run_in(TaskWorkspace, run_scenario)
