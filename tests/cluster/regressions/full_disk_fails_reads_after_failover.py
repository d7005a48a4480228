"""With one completely full disk, lookups of saved results fail while another store node is down.

Promise: reads continue on a completely full disk. Commit 3f4243d fails too.
Trigger: another program fills the disk of one of three store nodes, and a second node is killed.
Cause: `replication/controller.py::Controller._plan_successor` needs the full node for the partitions that the two
shared. They start to recover, so `replication/primary.py::Primary._confirm_operation` commits before each read.
A reserve file has room for those writes. With --exhausted, an earlier failover has used it up.
Control: the disk is not filled.
"""

# requires: faults

import contextlib
import subprocess
import sys
import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

SCRIPT = """
import recell

@recell.task
def double_value(value):
    return 2 * value

print(sum(double_value.map(range(100)).result()))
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
            if "--exhausted" in sys.argv:
                (directory / "failover.reserve").unlink()
                fill_disk(directory)
        cluster.require_python(SCRIPT)
        cluster.kill_nodes("store-0")
        time.sleep(10)
        actual = get_last_line(cluster.run_python(SCRIPT))
    finally:
        subprocess.run(["umount", "--lazy", directory])
    return actual == "9900", "9900", actual


run_with_faults(check_reads)
