"""An interrupt kills a parent task but not its nested tasks, which then occupy every worker slot.

Trigger: nested tasks have an endless loop. The user interrupts the run, corrects the loop and runs again. That run,
and every other user's, waits until the workers are restarted.
Cause: the worker kills the parent's process, which the queues see as a disconnected client.
`TaskQueue.remove_client` (execution/queue/task_queue.py) lets the running tasks of such a client finish.
Control: the cell submits the same tasks itself.
"""

# requires: faults

import signal

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

DEFINITIONS = """import pathlib, time, recell
@recell.task
def solve_member(index, tolerance):
    pathlib.Path(f"ignored/started-{index}").touch()
    error = 1.0
    while error >= tolerance:
        error /= 2
        time.sleep(0.05)
    return index
@recell.task
def solve_ensemble(tolerance):
    return solve_member.map(range(2), tolerance=tolerance).result()"""


def check_next_run(root, is_control):
    cluster = Cluster(root).start_cluster()
    call = "solve_member.map(range(2), tolerance={})" if is_control else "solve_ensemble.submit({})"
    notebook = write_notebook(root / "analysis.ipynb", [DEFINITIONS, f"print({call.format(0)}.result())"])
    client = cluster.start_client("env", "--default-signal=INT", "recell", "run", notebook)
    require_condition(
        wait_until(lambda: len(list(cluster.ignored_directory.glob("started-*"))) == 2, 120),
        "the tasks did not start",
    )
    client.send_signal(signal.SIGINT)
    require_condition(cluster.finish_client(client).returncode == 1, "the interrupt did not end the run")
    write_notebook(notebook, [DEFINITIONS, f"print({call.format(0.1)}.result())"])
    result = cluster.run_command("run", notebook, timeout=30)
    print(result.stderr, cluster.require_command("status"))
    actual = "no result within 30 s" if result.returncode < 0 else get_last_line(result)
    return actual == "[0, 1]", "[0, 1]", actual


run_with_faults(check_next_run)
