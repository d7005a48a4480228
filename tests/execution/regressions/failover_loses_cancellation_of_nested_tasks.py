"""Nested tasks keep running, and hold their slots, if their parents are cancelled during a store node's failover.

Promise: a cancellation kills nested tasks too (docs/execution.md).
Trigger: a store node is paused just before a script cancels a map of parent tasks. It resumes after the failover.
Cause: `cancel_nested_calls` (execution/worker/queue_links.py) notifies the present queues once. A claim that moves to a
new primary afterwards has no `parent_attempt_id`, and no queue remembers the cancelled attempts.
Control: the script cancels the map after the node has resumed.
"""

# requires: faults

import signal
import sys
import time

import psutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until

TASK_COUNT = 8
PROGRAM = f"""import os, pathlib, recell, time
@recell.task
def run_model(index):
    pathlib.Path('ignored', f'{{os.getpid()}}.pid').touch()
    time.sleep(600)
@recell.task
def run_member(index):
    return run_model.submit(index).result()
refs = run_member.map(range({TASK_COUNT}))
input()
refs.cancel()"""


def check_cancellation(root, is_control):
    cluster = Cluster(root, worker_count=TASK_COUNT // 2).start_cluster()

    def count_running_tasks():
        return sum(psutil.pid_exists(int(path.stem)) for path in cluster.ignored_directory.glob("*.pid"))

    client = cluster.start_client(sys.executable, "-c", PROGRAM)
    require_condition(
        wait_until(lambda: count_running_tasks() == TASK_COUNT, 120), "the nested tasks did not start"
    )
    cluster.signal_nodes(signal.SIGSTOP, "store-1")
    if not is_control:
        print(file=client.stdin, flush=True)
    time.sleep(7)
    cluster.signal_nodes(signal.SIGCONT, "store-1")
    cluster.require_recovery()
    if is_control:
        time.sleep(2)
        print(file=client.stdin, flush=True)
    require_condition(cluster.finish_client(client).returncode == 0, "the script failed")
    wait_until(lambda: not count_running_tasks(), 15)
    running_count = count_running_tasks()
    return not running_count, "0 running tasks", f"{running_count} running tasks"


run_with_faults(check_cancellation)
