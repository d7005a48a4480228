"""After a store node restarts with a completely full disk, lookups of saved results fail.

Trigger: another program fills one node's disk, and the node is restarted.
Cause: the node rejoins and its partitions start to recover. `replication/primary.py::Primary._confirm_operation`
then commits before each read, which raises StorageFullError, and the recovery cannot finish either.
Control: the disk is full, but the node is not restarted.
"""

import contextlib
import subprocess
import time

from harness import Cluster, get_last_line, run_scenario

SCRIPT = """
import recell

@recell.task
def double_value(value):
    return 2 * value

print(sum(double_value.map(range(100)).result()))
"""


def check_reads(root, is_control):
    cluster = Cluster(root)
    (directory := cluster.get_data_directory("store-1")).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", directory], check=True)
    try:
        cluster.start_cluster().require_python(SCRIPT)
        time.sleep(2)
        with contextlib.suppress(OSError), open(directory / "filler", "wb", buffering=0) as file:
            for _ in range(601):
                file.write(bytes(2**20))
        if not is_control:
            cluster.kill_nodes("store-1")
            cluster.start_nodes()
        time.sleep(10)
        actual = get_last_line(cluster.run_python(SCRIPT))
    finally:
        subprocess.run(["umount", "--lazy", directory])
    return actual == "9900", "9900", actual


run_scenario(check_reads)
