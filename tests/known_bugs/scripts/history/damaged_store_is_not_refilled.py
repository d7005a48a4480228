"""A store node that returns with truncated packs is not refilled, and the cluster reports full replication.

Trigger: store-0 is down, and the others restore two copies of everything. It returns with an intact index but
truncated pack files. The cluster reports 0 recovering partitions and erases the interim copies. After that
recovery, the disk of store-1 is replaced, which loses a committed checkpoint.
Cause: `storage/recovery.py::recover_table` accepts an index whose rows lie beyond the ends of the packs, and
`replication/backup.py::scan_versions` lists blobs from the index alone, so the backfill copies none of them.
Control: store-0 returns with an empty disk, which is the greater damage.
"""

import os
import shutil
import time

from harness import Cluster, get_last_line, run_scenario, write_notebook

SOURCE = "import os\nvalue = os.urandom(40_000_000)"
LOAD = "import recell, zlib; print(zlib.crc32(recell.load_checkpoint('analysis')['value']))"


def check_refill(root, is_control):
    cluster = Cluster(root).start_cluster()
    cluster.require_command("run", write_notebook(root / "project" / "a.ipynb", [SOURCE]), "--name", "analysis")
    expected = cluster.require_python(LOAD)
    time.sleep(8)  # An idle node flushes its index after 3 s.
    cluster.kill_nodes("store-0")
    cluster.require_recovery()
    if is_control:
        shutil.rmtree(cluster.get_data_directory("store-0"))
    else:
        for path in (cluster.get_data_directory("store-0") / "packs").glob("*.pack"):
            os.truncate(path, path.stat().st_size // 10)
    cluster.start_cluster()
    time.sleep(10)
    cluster.require_recovery()
    metrics = cluster.get_statuses()["store-0"]["metrics"]
    names = ("storage_pack_bytes", "store_recovered_blobs_total", "store_recovering_partitions")
    print("store-0 after its recovery:", {name: metrics[name] for name in names})
    cluster.kill_nodes("store-1")
    shutil.rmtree(cluster.get_data_directory("store-1"))
    cluster.start_cluster()
    actual = get_last_line(cluster.run_python(LOAD))
    return actual == expected, expected, actual


run_scenario(check_refill)
