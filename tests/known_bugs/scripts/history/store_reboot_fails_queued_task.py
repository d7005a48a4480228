"""One store node that returns after more than 120 s fails the queued tasks, although the cluster was available.

Trigger: a user's tasks are queued behind a colleague's long ones. One store node dies, the failover takes about
a second, and the node returns 125 s later. The calls fail at once: "The task queues were unavailable for 120 s".
Cause: `execution/queue_client.py::QueueClient._resubmit_calls` measures from `submission.failure_time`, which
only `_apply_updates` clears. A successful resubmission of calls that stay queued produces no update, so the
next routing change counts as the end of one continuous outage.
Control: the node returns after 10 s, and the tasks stay queued for the same total time.
"""

import sys
import time

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until

OCCUPY_SLOTS = """
import os, sys, time, recell

@recell.task
def occupy_slot(index, directory):
    open(f"{directory}/started-{index}", "w").close()
    for _ in range(2400):
        if os.path.exists(f"{directory}/finished"):
            break
        time.sleep(0.1)

occupy_slot.map(range(6), directory=sys.argv[1]).result()
"""
SUBMIT = """
import recell

@recell.task
def double_value(value):
    return 2 * value

print(sum(double_value.map(range(40)).result()))
"""


def check_queued_tasks(root, is_control):
    cluster = Cluster(root).start_cluster()
    markers = cluster.ignored_directory
    cluster.start_client(sys.executable, "-c", OCCUPY_SLOTS, markers)
    require_condition(wait_until(lambda: len(list(markers.glob("started-*"))) == 2, 60), "the slots stayed free")
    time.sleep(3)
    client = cluster.start_client(sys.executable, "-c", SUBMIT)
    require_condition(wait_until(lambda: "double_value" in cluster.require_command("status"), 30), "nothing queued")
    cluster.kill_nodes("store-1")
    downtime = 10 if is_control else 125
    time.sleep(downtime)
    require_condition(cluster.is_recovered() and client.poll() is None, "the failover did not succeed")
    cluster.start_cluster()
    time.sleep(130 - downtime)
    (markers / "finished").touch()
    actual = get_last_line(cluster.finish_client(client, 60))
    return actual == "1560", "1560", actual


run_scenario(check_queued_tasks)
