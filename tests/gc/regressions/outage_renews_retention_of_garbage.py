"""After a disk was replaced, another node's outage restarted the retention of unused blobs, so `gc` kept them.

Values are stored on day 0 of the store nodes' clock. One node gets an empty disk on day 1, another is down on day 13,
and `gc` runs on day 16. --control has no outage on day 13.
"""

# requires: faults

import shutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.store_disks import DAY, ShiftedClock

VALUE_COUNT = 200
STORE_VALUES = f"""
import os, recell
for ref in [recell.put(os.urandom(10_000)) for _ in range({VALUE_COUNT})]:
    ref.result()
"""


def check_collection(root, is_control):
    cluster, clock = Cluster(root, worker_count=0), ShiftedClock(root)
    nodes, environment = cluster.list_nodes("store"), cluster.environment.copy()
    cluster.start_nodes(*cluster.list_nodes("etcd"))
    cluster.environment |= clock.variables
    cluster.start_cluster()
    cluster.get_python_output("-c", STORE_VALUES)
    clock.set_offset(DAY)
    cluster.kill_nodes(nodes[2])
    shutil.rmtree(cluster.get_data_directory(nodes[2]))
    cluster.require_recovery()
    cluster.start_cluster()
    clock.set_offset(13 * DAY)
    if not is_control:
        cluster.kill_nodes(nodes[0])
        cluster.require_recovery()
        cluster.start_cluster()
    clock.set_offset(16 * DAY)
    cluster.environment = environment
    reports = [cluster.collect_garbage("14d") for _ in range(2)]
    count = sum(report["reclaimed_blobs"] for report in reports)
    return count >= VALUE_COUNT, f"at least {VALUE_COUNT} blobs reclaimed", count


run_with_faults(check_collection)
