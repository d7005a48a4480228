"""A store failover kills the logging tasks of a suspended client, whose call then fails.

Trigger: a task appends a line to a log and computes. Its client receives SIGSTOP, each store node is restarted in
turn, and the client continues. No worker is lost.
Cause: the new queue has no call until the client submits it again, so `Claims._revoke_when_unawaited`
(execution/worker/claims.py) kills the attempt after 5 s. The next attempt finds the first one's update marker.
Control: the client is not suspended.
"""

# requires: faults

import signal
import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until

SCRIPT = """import os, sys, time, recell
@recell.task
def run_model(release_path):
    with open("progress.log", "a") as file:
        file.write("started\\n")
    while not os.path.exists(release_path):
        time.sleep(0.1)
    return "finished"
print(run_model.submit(sys.argv[1]).result())"""


def check_failover(root, is_control):
    cluster = Cluster(root, options=["--stores", 3, "--workers", 1]).start_cluster()
    release_path = cluster.ignored_directory / "released"
    client = cluster.start_client(sys.executable, "-c", SCRIPT, release_path)
    require_condition(wait_until((root / "progress.log").exists, 60), "run_model did not start")
    if not is_control:
        client.send_signal(signal.SIGSTOP)
    for node in cluster.list_nodes("store"):
        cluster.kill_nodes(node)
        cluster.start_nodes(node)
        cluster.require_recovery()
    time.sleep(8)
    client.send_signal(signal.SIGCONT)
    time.sleep(5)
    release_path.touch()
    actual = get_last_line(cluster.finish_client(client))
    return actual == "finished", "finished", actual


run_with_faults(check_failover)
