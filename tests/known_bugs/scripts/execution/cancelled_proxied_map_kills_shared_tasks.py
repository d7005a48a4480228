"""Cancelling a proxied map kills running tasks for which another client's calls wait.

Promise: cancelling a `map` kills its tasks, unless another call waits for them, and concurrent equal calls
execute once (docs/execution.md, "Failures").
Trigger: plain use, on a cluster that is large enough for proxy queues. Two scripts submit the same map,
and the first cancels it. The running tasks lose their progress, and start again for the second.
Cause (read): the second script's calls wait at the primaries, behind the proxy's reservations. The proxy does
not know of them, so `TaskQueue._withdraw_calls` (execution/queue/task_queue.py) revokes its claims.
Control: the inputs are small, so the map has no proxy.
"""

# requires: faults

import collections
import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_file

STORE_COUNT, WORKER_COUNT, TASK_COUNT = 4, 16, 16
# In seconds. A revocation takes one message.
CANCELLATION_DURATION = 2
CLIENT = """
import os, pathlib, sys, time, recell

@recell.task
def create_block(index, size):
    time.sleep(0.3)
    return bytes([index]) * size

@recell.task
def measure_block(block):
    pathlib.Path(f"ignored/started-{block[0]}-{time.monotonic_ns()}").touch()
    while not os.path.exists("ignored/released"):  # Stands for a long computation.
        time.sleep(0.1)
    return len(block)

blocks = create_block.map(range(16), size=int(sys.argv[1]))
blocks.wait()
sizes = measure_block.map(blocks)
if sys.argv[2] == "cancel":
    sys.stdin.readline()
    sizes.cancel()
else:
    print(len(sizes.result()))
"""


def count_executions(root, is_control):
    hosts = [f"127.0.1.{index + 1} store" for index in range(STORE_COUNT)]
    hosts += [f"127.0.2.{index + 1} etcd" for index in range(3)]
    hosts += [f"127.0.3.{index + 1} worker=1" for index in range(WORKER_COUNT)]
    hosts_path = write_file(root / "hosts.txt", "\n".join(hosts))
    cluster = Cluster(root, store_count=STORE_COUNT, options=["--hosts", hosts_path]).start_cluster()
    markers = cluster.ignored_directory

    def wait_for_metric(name, total):
        def has_reached_total():
            statuses = cluster.get_statuses().values()
            return sum(item.get("metrics", {}).get(name, 0) for item in statuses) >= total

        require_condition(wait_until(has_reached_total, 120, 0.3), f"{name} stayed below {total}")

    wait_for_metric("queue_worker_slots", STORE_COUNT * WORKER_COUNT)
    command = [sys.executable, write_file(root / "client.py", CLIENT), 1000 if is_control else 200_000]
    first = cluster.start_client(*command, "cancel")
    require_condition(wait_until(lambda: len(list(markers.glob("started-*"))) >= 8, 120), "no tasks started")
    second = cluster.start_client(*command, "wait")
    wait_for_metric("queue_merged_calls_total", TASK_COUNT)
    time.sleep(CANCELLATION_DURATION)
    first.stdin.write("\n")
    require_condition(not cluster.finish_client(first).returncode, "the first script failed")
    time.sleep(CANCELLATION_DURATION)
    (markers / "released").touch()
    require_condition(cluster.finish_client(second).get_summary() == str(TASK_COUNT), "the second one failed")
    counts = collections.Counter(path.name.split("-")[1] for path in markers.glob("started-*"))
    repeated_count = sum(count > 1 for count in counts.values())
    return not repeated_count, "0 repeated tasks", f"{repeated_count} repeated tasks"


run_with_faults(count_executions)
