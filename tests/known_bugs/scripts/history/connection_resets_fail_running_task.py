"""A task that runs once, on a healthy worker, fails with "was running on 5 workers when they were lost".

Promise: TASK-22, TASK-23.
Trigger: the worker's connections to the store nodes are reset six times during the task. It reconnects at once.
Cause: `TaskQueue.remove_worker` (execution/queue/task_queue.py) increments `lost_worker_count` for each closed
connection, and `reclaim_tasks` does not undo that when the same attempt claims the task again.
Control: the connections are reset four times.
"""

import subprocess
import sys
import time

import psutil
from harness import STORE_PORT, Cluster, get_last_line, require_condition, run_scenario, wait_until

PROGRAM = """import pathlib, recell, time
@recell.task
def run_model():
    pathlib.Path('ignored', 'started').touch()
    while not pathlib.Path('ignored', 'resumed').exists():
        time.sleep(0.1)
    return 'finished'
print(run_model.submit().result())"""


def check_result(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    client = cluster.start_client(sys.executable, "-c", PROGRAM)
    require_condition(wait_until((cluster.ignored_directory / "started").exists, 120), "the task did not start")
    for _ in range(4 if is_control else 6):
        for connection in psutil.Process(cluster.processes["worker-0"].pid).net_connections():
            if connection.raddr and connection.raddr.port == STORE_PORT:
                subprocess.run(["ss", "-K", "sport", "=", str(connection.laddr.port)], capture_output=True)
        time.sleep(2)
    (cluster.ignored_directory / "resumed").touch()
    actual = get_last_line(cluster.finish_client(client))
    return actual == "finished", "finished", actual


run_scenario(check_result)
