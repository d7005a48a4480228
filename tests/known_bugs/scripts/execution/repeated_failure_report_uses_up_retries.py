"""A task with `retries=1` fails after one execution, because its worker's failure report counts twice.

The task raises a transient error once. The report reaches the queue, but the response is lost: the worker's open
connections stop receiving, as when a firewall drops their state. The worker reconnects, and the call then fails with the
first attempt's exception, although a retry would have succeeded.

Trigger: the response to a failure report is lost, and no other worker has begun the retry when this one reconnects.
--control drops no packet.

Cause (read from the code): the worker still holds the first attempt, whose report is unconfirmed. After reconnecting, it claims the
task again (`AttemptTable.move_claims` in execution/worker/attempts.py) and repeats the report. Neither message identifies
the attempt, so `TaskQueue._record_failure` in execution/queue/task_queue.py counts a second failure.
"""

# requires: faults

import sys

import psutil

from tests.support.scenarios.faults import STORE_PORT, Cluster, apply_rules, run_with_faults
from tests.support.scenarios.script import require_within

CLIENT_SOURCE = """
import os, sys, time, recell

gate = sys.argv[1]

@recell.task(retries=1)
def download_file():
    if os.path.exists(f"{gate}/started"):
        return "downloaded by the retry"
    open(f"{gate}/started", "w").close()
    while not os.path.exists(f"{gate}/fail"):
        sum(range(100_000))
        time.sleep(0.01)
    raise ConnectionError("a transient error")

try:
    print(download_file.submit().result())
except ConnectionError:
    print("failed after one execution")
"""


def run_scenario(root, is_control):
    cluster = Cluster(root, store_count=2).start_cluster()
    gate = cluster.ignored_directory
    client = cluster.start_client(sys.executable, "-c", CLIENT_SOURCE, gate)
    require_within((gate / "started").exists, 100)
    worker = psutil.Process(cluster.processes["worker-0"].pid)
    connections = [
        item
        for process in [worker, *worker.children(recursive=True)]
        for item in process.net_connections("tcp")
    ]
    ports = ", ".join(str(item.laddr.port) for item in connections)
    if not is_control:
        apply_rules(
            "table ip responses {\nchain input { type filter hook input priority 0;\n"
            f"tcp sport {STORE_PORT} tcp dport {{ {ports} }} drop\n}}\n}}"
        )
    (gate / "fail").touch()
    actual = cluster.finish_client(client).get_summary()
    return actual == "downloaded by the retry", "downloaded by the retry", actual


run_with_faults(run_scenario)
