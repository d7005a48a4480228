"""`map` silently drops items of an iterable whose `len` is smaller than the number of items that it yields.

Trigger: `task.map(frame)` over the column names of a DataFrame with 2 rows and 5 columns gives 2 results.
`numpy.nditer` gives 1. A frame with more rows than columns raises IndexError, and `tqdm(generator)` TypeError.
Cause: client/task.py `_start_batch` takes the task count from `len` for any `Sized` iterable.
Control: the iterable is `frame.columns`. Needs pandas.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import sys
    import pandas
    import recell

    @recell.task
    def sum_column(name, frame):
        return int(frame[name].sum())

    frame = pandas.DataFrame([[1, 2, 3, 4, 5]] * 2, columns=list("abcde"))
    names = frame.columns if sys.argv[1] == "columns" else frame
    print([sum_column(name, frame) for name in names])
    print(sum_column.map(names, frame=frame).result())
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    return workspace.get_python_output("program.py", "columns" if IS_CONTROL else "frame").splitlines()


run_in(TaskWorkspace, run_scenario)
