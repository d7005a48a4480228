"""An update in place of a nested task's output is undone when the parent task's result is published.

Trigger: a task submits a task that creates a file, and then tasks that append to it (or appends itself).
Cause: client/session.py `_record_nested_tasks` adds the nested task's WRITE effect to the parent's effects,
and an update in place adds no effect. The outer client (client/matching.py `_install_effects`) publishes the
first version again. That is `is_fresh`, so there is no backup and no notice.
Control: the script calls the same function directly, so the same tasks are not nested.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import sys
    import recell

    @recell.task
    def create_table(path):
        with open(path, "w") as file:
            file.write("year\\n")
        return path

    @recell.task
    def append_row(path, year):
        with open(path, "a") as file:
            file.write(f"{year}\\n")

    @recell.task
    def build_table():
        path = create_table.submit("table.csv").result()
        for year in (2001, 2002, 2003):
            append_row.submit(path, year).result()

    build_table.submit().result() if sys.argv[1] == "nested" else build_table()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    workspace.get_python_output("program.py", "direct" if IS_CONTROL else "nested")
    return "year\n2001\n2002\n2003\n", workspace.read_file("table.csv")


run_in(TaskWorkspace, run_scenario)
