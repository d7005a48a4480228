"""The only store node starts before its disk is mounted, and reports saved results as absent.

Promise: an unreachable result is never reported as absent; docs/cluster.md#empty-and-outdated-disks.
Trigger: a cluster with `--stores 1` starts once with an empty data directory, and then with its disk again.
Cause: `can_replace_disk` accepts any disk if `replica_count` is 1.
Control: the node always starts with its disk.
"""

# requires: faults

import shutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

SCRIPT = """import os, recell
@recell.task
def draw_value():
    return os.urandom(8).hex()
print(draw_value.submit().result())"""


def check_results(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    expected = get_last_line(cluster.run_python(SCRIPT))
    cluster.kill_nodes("store-0")
    values, directory = set(), cluster.get_data_directory("store-0")
    if not is_control:
        directory.rename(root / "disk")
        cluster.start_nodes("store-0")
        if (result := cluster.run_python(SCRIPT, timeout=15)).returncode == 0:
            values.add(get_last_line(result))
        cluster.kill_nodes("store-0")
        shutil.rmtree(directory)
        (root / "disk").rename(directory)
    cluster.start_cluster()
    values.add(last_value := get_last_line(cluster.run_python(SCRIPT)))
    return values == {expected}, expected, f"{sorted(values)}, finally {last_value}"


run_with_faults(check_results)
