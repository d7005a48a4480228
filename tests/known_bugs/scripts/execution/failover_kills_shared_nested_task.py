"""A store node's failure kills nested tasks for which a live script waits, if their first parent was cancelled.

Trigger: a parent submits tasks, and a second script submits the same calls. The parent is cancelled, and the tasks
continue for the second script. Within 60 s, a store node is killed, and its tasks start again.
Cause: `TaskQueue.restore_parent_attempts` (execution/queue/task_queue.py) cancels a moved claim at once if it has
no waiters, although the worker usually reaches the new primary before the client resubmits.
Control: no store node is killed.
"""

# requires: faults

import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

TASK_COUNT = 8
DEFINITIONS = f"""import pathlib, recell, time
@recell.task
def run_member(index):
    with open('ignored/starts', 'a') as file:
        file.write('x')
    while not pathlib.Path('ignored', 'resumed').exists():
        time.sleep(0.1)
    return 1
@recell.task
def run_ensemble():
    return sum(run_member.map(range({TASK_COUNT})).result())
"""


def check_result(root, is_control):
    cluster = Cluster(root, worker_count=5).start_cluster()
    starts = cluster.ignored_directory / "starts"
    starts.touch()
    first = cluster.start_client(
        sys.executable,
        "-c",
        DEFINITIONS + "ref = run_ensemble.submit()\ninput()\nref.cancel()\ntime.sleep(2)",
    )
    require_condition(
        wait_until(lambda: len(starts.read_text()) == TASK_COUNT, 120), "the tasks did not start"
    )
    second = cluster.start_client(sys.executable, "-c", DEFINITIONS + "print(run_ensemble())")
    time.sleep(3)
    first.communicate("\n")
    if not is_control:
        cluster.kill_nodes("store-1")
    time.sleep(6)
    (cluster.ignored_directory / "resumed").touch()
    actual = f"{get_last_line(cluster.finish_client(second))} after {len(starts.read_text())} executions"
    expected = f"{TASK_COUNT} after {TASK_COUNT} executions"
    return actual == expected, expected, actual


run_with_faults(check_result)
