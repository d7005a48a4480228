"""Tasks that wait for futures of `recell.Executor` keep their slots, so nesting deadlocks.

Trigger: as many tasks as there are slots each call `recell.Executor().submit(...).result()`. The slots stay
blocked for every user of the cluster.
Cause: only client/results.py `ResultColumn.wait` calls `release_slot`. A future of client/executor.py
`Executor.submit` waits on its own condition.
Control: the tasks use `Executor.map`, which waits on Refs.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import sys, time
    import recell

    @recell.task
    def compute_square(number, method):
        time.sleep(2)
        with recell.Executor() as executor:
            if method == "map":
                return next(executor.map(pow, [number], [2]))
            return executor.submit(pow, number, 2).result()

    refs = compute_square.map(range(4), method=sys.argv[1])
    print(refs.result() if refs.wait(60) else "no result after 60 s")
    refs.cancel()
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    return "[0, 1, 4, 9]", workspace.get_python_output("program.py", "map" if IS_CONTROL else "submit")


run_in(TaskWorkspace, run_scenario)
