"""The error of a task whose process exits does not say which call of the map it was.

Control: the task raises an exception.
"""

from harness import IS_CONTROL, run_case

CELL = f"""
    @recell.task
    def process_year(year):
        if year == 1900 + 87:
            {"raise ValueError" if IS_CONTROL else "os._exit(3)"}

    process_year.map(range(1985, 1990)).result()
"""


def run_scenario(workspace):
    workspace.write_notebook("analysis.ipynb", ["import os, recell", CELL])
    output = "".join(workspace.start_process("recell", "run", "analysis.ipynb").communicate(timeout=120))
    print(output)
    return True, "=1987" in output or "(1987" in output


run_case(run_scenario)
