"""Cancelled tasks keep running if their workers' connections to a store node are broken at the cancellation.

The workers' open connections to one store node stop passing packets, as when a firewall drops their state. New connections
work, so the workers reconnect within seconds. A script cancels its `map` meanwhile. The tasks of that node's queue still run
40 s later, and keep their slots. With --nested, each task waits for a nested one.

Trigger: a revocation is sent on a connection that the worker then replaces. --control drops no packet.

Cause (read from the code): `TaskQueue._cancel_tasks` in execution/queue/task_queue.py sends one unconfirmed revocation and
forgets the task. The worker claims it again after reconnecting. That claim is revoked only if its call is in
`_cancelled_ids`, which `cancel_batches` does not fill. `cancel_nested_calls` in execution/worker/queue_links.py is
unconfirmed too.
"""

# cases: default --nested
# requires: faults

import sys
import time

import psutil

from tests.support.scenarios.faults import Cluster, apply_rules, run_with_faults
from tests.support.scenarios.script import require_within, wait_until

TASK_COUNT = 6
CLIENT_SOURCE = """
import os, sys, time, recell

gate = sys.argv[1]

@recell.task
def simulate(index):
    for _ in range(10_000):  # A long computation.
        open(f"{gate}/running-{index}", "w").close()
        sum(range(100_000))
        time.sleep(0.02)

@recell.task
def submit_simulation(index):
    return simulate.submit(index).result()

futures = (submit_simulation if "--nested" in sys.argv else simulate).map(range(int(sys.argv[2])))
while not os.path.exists(f"{gate}/cancel"):
    time.sleep(0.005)
futures.cancel()
open(f"{gate}/cancelled", "w").close()
time.sleep(200)
"""


def run_scenario(root, is_control):
    cluster = Cluster(root, store_count=2, worker_count=3).start_cluster()
    gate = cluster.ignored_directory
    cluster.start_client(sys.executable, "-c", CLIENT_SOURCE, gate, TASK_COUNT, *sys.argv[1:])
    require_within(lambda: len(list(gate.glob("running-*"))) == TASK_COUNT, 100)

    def count_running_tasks():
        return sum(time.time() - path.stat().st_mtime < 3 for path in gate.glob("running-*"))

    if not is_control:
        workers = [psutil.Process(cluster.processes[node].pid) for node in cluster.list_nodes("worker")]
        processes = [process for worker in workers for process in [worker, *worker.children(recursive=True)]]
        ports = ", ".join(
            str(item.laddr.port) for process in processes for item in process.net_connections("tcp")
        )
        host = cluster.hosts["store-0"]
        apply_rules(
            "table ip connections {\nchain input { type filter hook input priority 0;\n"
            f"ip saddr {host} tcp dport {{ {ports} }} drop\nip daddr {host} tcp sport {{ {ports} }} drop\n}}\n}}"
        )
    (gate / "cancel").touch()
    require_within((gate / "cancelled").exists, 60)
    wait_until(lambda: not count_running_tasks(), 40)
    return not (running_count := count_running_tasks()), "0 running tasks", f"{running_count} running tasks"


run_with_faults(run_scenario)
