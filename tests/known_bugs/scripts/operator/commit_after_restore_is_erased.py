"""After a restore, two empty store nodes acknowledge a commit, and erase it when the old nodes start.

Trigger: one disk with the coordinator and store-0 is lost. The operator restores the backup as documented, and also
adds   store-3. The two empty nodes start about 10 s before the intact ones, and a user runs a notebook in that time.
This needs no low placement version.
Effect: the run succeeds and the notebook is listed, but its results are gone.
Cause: the backup omits the placement map, so after BOOTSTRAP_TIMEOUT the empty nodes serve a new, empty store
  (cluster/replication/controller.py, Controller._is_awaiting_nodes). PlacementTracker._adopt_snapshot on an intact node
  then replaces that map with its own, which has no history of the new replica set.
--control starts all nodes together.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, run_scenario


def check_commit(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    cluster.commit_notebook("first")
    cluster.require_command("cluster", "restart")
    cluster.require_command("cluster", "backup", cluster.root / "backup.json")
    cluster.require_command("cluster", "down")
    for path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        path.unlink()
    shutil.rmtree(cluster.directory / "data" / "store-0")
    cluster.require_command("cluster", "restore", cluster.root / "backup.json")
    cluster.require_command("cluster", "init", "--dir", cluster.directory, "--stores", 4)
    if IS_CONTROL:
        cluster.start_cluster()
    else:
        for node_id in ("store-0", "store-3", "worker-0"):
            cluster.start_node(node_id)
        time.sleep(8)
    with ThreadPoolExecutor() as executor:
        run = executor.submit(cluster.commit_notebook, "second")
        wait([run], timeout=20)  # A product that makes the run wait for the other nodes is right.
        if cluster.run_command("cluster", "up", "--dir", cluster.directory).returncode:
            cluster.start_cluster()
        digest = run.result()
    cluster.run_command("fsck")
    return digest, cluster.read_checkpoint("second")


run_scenario(check_commit)
