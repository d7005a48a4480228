"""A GC cycle with the default retention discards a running task's result, and the task starts over. No fault.

Trigger: Alice submits a long task. After a GC cycle Bob makes the same call, which merges. Alice interrupts her
script, and another cycle runs before the task ends.
Cause: `execution/worker/lease_run.py::LeaseRun` fixes the report's GC epoch when the lease begins. Once Alice's
session has closed, `GcGuard.check_epoch` refuses it, and `worker/reporter.py::Reporter._send_report` drops the
finished result instead of storing it under the epoch of the call that still waits.
Control: the second cycle is left out.
"""

import signal
import sys
import time

from harness import Cluster, require_condition, run_scenario, wait_until

SCRIPT = """
import os, signal, sys, time, recell

signal.signal(signal.SIGINT, signal.default_int_handler)

@recell.task
def run_simulation(directory):
    with open(f"{directory}/executions.txt", "a") as log:
        log.write("started\\n")
    for _ in range(1200):  # Stands for a long computation.
        if os.path.exists(f"{directory}/finished"):
            break
        time.sleep(0.1)

ref = run_simulation.submit(sys.argv[1])
print("submitted", flush=True)
ref.result()
"""


def check_executions(root, is_control):
    cluster = Cluster(root).start_cluster()
    markers = cluster.ignored_directory
    alice = cluster.start_client(sys.executable, "-c", SCRIPT, markers)
    require_condition(wait_until((markers / "executions.txt").exists, 60), "the task did not start")
    cluster.collect_garbage("14d")
    bob = cluster.start_client(sys.executable, "-c", SCRIPT, markers)
    bob.stdout.readline()
    time.sleep(3)
    alice.send_signal(signal.SIGINT)
    cluster.finish_client(alice, 30)
    if not is_control:
        cluster.collect_garbage("14d")
    (markers / "finished").touch()
    require_condition(cluster.finish_client(bob).returncode == 0, "Bob's script failed")
    execution_count = len((markers / "executions.txt").read_text().split())
    return execution_count == 1, "execution_count=1", f"execution_count={execution_count}"


run_scenario(check_executions)
