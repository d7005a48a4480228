"""An unrelated `%%recell force` cell discards and then fails the task of an earlier cell's process pool.

Trigger: cell 2 calls `pool.apply_async`, whose function submits a task while the forced cell 3 runs. That task
submits a nested one, which has a saved result, after cell 3 has ended. Cell 4 raises "The execution of the
`%%recell force` cell that submitted this task has ended". With --flat, the function submits the saved task
itself, which executes again, so cells 1 and 4 have different results of one call.
Cause: `Session.add_batch` (client/session.py) applies `get_shared_force_id()` to every forked process, whichever
cell gave it the work, and the forced cell does not wait for those tasks before `end_execution`.
Control: cell 3 is not forced.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import multiprocessing, pathlib, recell, time
def set_flag(name):
    pathlib.Path('ignored', name).touch()
def wait_for_flag(name):
    while not pathlib.Path('ignored', name).exists():
        time.sleep(0.05)
@recell.task
def draw_sample():
    return time.time_ns()
@recell.task
def run_model():
    set_flag('submitted')
    wait_for_flag('cell-4')
    return draw_sample.submit().result()
def run_in_background(is_flat):
    wait_for_flag('cell-3')
    value = (draw_sample if is_flat else run_model).submit().result()
    set_flag('submitted')
    return value
sample = draw_sample.submit().result()"""


def check_result(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    cells = [
        DEFINITIONS,
        "function = run_in_background\npool = multiprocessing.get_context('fork').Pool(1)\n"
        f"pending = pool.apply_async(function, [{'--flat' in sys.argv}])",
        ("" if is_control else "%%recell force\n") + "set_flag('cell-3')\nwait_for_flag('submitted')",
        "set_flag('cell-4')\nprint('one result' if pending.get(90) == sample else 'two results')",
    ]
    result = cluster.run_command("run", write_notebook(root / "analysis.ipynb", cells))
    errors = [line for line in (result.stdout + result.stderr).splitlines() if "TaskError" in line]
    actual = errors[-1] if errors else get_last_line(result)
    return actual == "one result", "one result", actual


run_with_faults(check_result)
