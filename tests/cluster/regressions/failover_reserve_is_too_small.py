"""The first failover uses up the reserve of a full store node that holds a map of only 2,000 tasks, and reads fail.

Promise: reads continue on a completely full disk.
Trigger: another program fills the disk of one of three store nodes, and a second node is killed.
Cause: `FailoverReserve._adjust_reserve` (server/failover_reserve.py) reserves only the size of the index file, which
is less than the node writes after a failover.
Control: the disk is not filled.
"""

# requires: faults

import contextlib
import subprocess
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

SCRIPT = """
import recell

@recell.task
def double_value(value):
    return 2 * value

print(sum(double_value.map(range(2000)).result()))
"""


def fill_disk(directory):
    with contextlib.suppress(OSError), open(directory / "filler", "ab", buffering=0) as file:
        for _ in range(401):
            file.write(bytes(2**20))


def check_reads(root, is_control):
    cluster = Cluster(root)
    (directory := cluster.get_data_directory("store-1")).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
    try:
        cluster.start_cluster().require_python(SCRIPT)
        time.sleep(4)
        if not is_control:
            fill_disk(directory)
        cluster.require_python(SCRIPT)
        cluster.kill_nodes("store-0")
        time.sleep(10)
        actual = get_last_line(cluster.run_python(SCRIPT))
    finally:
        subprocess.run(["umount", "--lazy", directory])
    return actual == "3998000", "3998000", actual


run_with_faults(check_reads)
