"""A store node's old disk counts as current while the other replica is down, so tasks get second values.

Trigger: results are saved while etcd is down. After a power loss, store-0 starts from a copy of its
disk that precedes the outage, and store-1 stays down.
Cause: `replication/controller.py::Controller.write_lease` is the only durable record of the disk generations.
Control: store-0 keeps its present disk.
"""

import shutil
import signal
import sys
import time

from harness import Cluster, require_condition, run_scenario, wait_until

SCRIPT = """
import os, sys, recell

@recell.task
def draw_sample(index):
    return os.urandom(8).hex()

print(draw_sample.submit(-1).result(), flush=True)
sys.stdin.readline()
print(*draw_sample.map(range(60)).result())
"""


def check_old_disk(root, is_control):
    cluster = Cluster(root).start_cluster()
    directory = cluster.get_data_directory("store-0")
    client = cluster.start_client(sys.executable, "-c", SCRIPT)
    client.stdout.readline()
    time.sleep(2)
    cluster.kill_nodes(*cluster.list_nodes("etcd"))
    cluster.signal_nodes(signal.SIGSTOP, "store-0")
    shutil.copytree(directory, root / "old-disk")
    cluster.signal_nodes(signal.SIGCONT, "store-0")
    time.sleep(10)
    values = require_condition(cluster.finish_client(client).stdout.split(), "nothing was saved without etcd")
    cluster.kill_nodes(*cluster.list_nodes())
    if not is_control:
        shutil.rmtree(directory)
        (root / "old-disk").rename(directory)
    cluster.start_nodes(*(node for node in cluster.list_nodes() if node != "store-1"))
    wait_until(cluster.is_recovered, 20, 0.5)
    client = cluster.start_client(sys.executable, "-c", SCRIPT.replace("sys.stdin.readline()", ""))
    wait_until(lambda: client.poll() is not None, 20)
    cluster.start_cluster()
    later_values = require_condition(cluster.finish_client(client).stdout.split()[1:], "the second script failed")
    changed_count = sum(old != new for old, new in zip(values, later_values, strict=False))
    return changed_count == 0, "0 of 60 results changed", f"{changed_count} of 60 results changed"


run_scenario(check_old_disk)
