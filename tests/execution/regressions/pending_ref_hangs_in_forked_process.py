"""`Ref.result()` never returns in a forked process if the task was still running at the fork.

Trigger: a script calls `map`, and then reads the Refs in a `multiprocessing.Pool` of forked workers.
Cause: client/session.py `_forget_session` drops the session in the child, but the inherited columns stay
pending, and client/results.py `ResultColumn.wait` waits for an I/O thread that the child lacks.
Control: the script waits for the tasks before it forks.
"""

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import TaskWorkspace, run_in

PROGRAM = """
    import multiprocessing, sys, time
    import recell

    @recell.task
    def compute_square(number):
        time.sleep(2)
        return number**2

    def read_result(index):
        return refs[index].result()

    refs = compute_square.map(range(2))
    if sys.argv[1] == "wait":
        refs.wait()
    with multiprocessing.get_context("fork").Pool(2) as pool:
        outcome = pool.map_async(read_result, range(2))
        refs.wait()
        outcome.wait(30)
        print("returned or raised" if outcome.ready() else "still waiting 30 s after the tasks ended")
"""


def run_scenario(workspace):
    workspace.write_file("program.py", PROGRAM)
    return "returned or raised", workspace.get_python_output("program.py", "wait" if IS_CONTROL else "fork")


run_in(TaskWorkspace, run_scenario)
