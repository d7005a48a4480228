"""A rolling restart of the store nodes fails tasks that append to a log, although no worker is lost.

Promise: "runs continue".
Trigger: each task of a map appends a line to a log. The store nodes receive SIGTERM and start again in turn, with
full replication in between. With `--join`, the only event is the start of a store node that was down.
Cause: when one key of a batch changes its primary, `QueueClient._reroute_batches` (execution/queue_client.py)
withdraws the whole batch and resubmits it after 0.25 s. `TaskQueue._finish_volatile` drops an outcome that arrives
meanwhile, because no call owns it. A worker waits for the call only if its own claim has moved. The task then runs
again, and finds the update marker of its first attempt.
Control: the log is in an ignored directory.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """import os, sys, time, recell
@recell.task
def process_item(index, log_path):
    time.sleep(0.02)
    with open(log_path, "a") as file:
        file.write(f"{index}\\n")
start = 0
while not os.path.exists(sys.argv[2]):
    process_item.map(range(start, start + 500), log_path=sys.argv[1]).result()
    start += 500
print("finished")"""


def check_restart(root, is_control):
    cluster = Cluster(root, options=["--stores", 3, "--workers", 2]).start_cluster()
    log_path = (cluster.ignored_directory if is_control else root) / "progress.log"
    stop_path = cluster.ignored_directory / "stop"
    if "--join" in sys.argv:
        cluster.kill_nodes("store-2")
        cluster.require_recovery()
    client = cluster.start_client(sys.executable, "-c", SCRIPT, log_path, stop_path)
    require_condition(wait_until(log_path.exists, 60), "no task started")
    for node in ["store-2"] if "--join" in sys.argv else 2 * cluster.list_nodes("store"):
        if client.poll() is None:
            cluster.processes[node].terminate()
            cluster.processes[node].wait(60)
            cluster.start_nodes(node)
            cluster.require_recovery()
    stop_path.touch()
    result = cluster.finish_client(client)
    lines = log_path.read_text().split()
    print(f"the log has {len(lines)} lines, of which {len(set(lines))} are distinct")
    return result.returncode == 0, "finished", get_last_line(result)


run_with_faults(check_restart)
