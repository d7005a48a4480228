"""The documented restore erases the intact store nodes if a node with a new disk starts 8 s before them.

Trigger: one disk with the SQLite coordinator and store-0 is lost. The operator follows docs/cluster.md#backup.
  store-0, which has no log to replay, starts more than 5 s before the others. The placement version on the intact
  disks must not exceed the one that store-0 reaches alone, as in a cluster that was never restarted.
Effect: the intact nodes erase every index entry. Saved tasks execute again and return other values.
Cause: the backup omits the placement map, so after BOOTSTRAP_TIMEOUT store-0 publishes a new version 1
  (cluster/replication/controller.py, Controller._is_awaiting_nodes). PlacementTracker._adopt_snapshot compares only
  version numbers, so the intact nodes adopt it, and Holdings erases all that it does not assign to them.
--control starts the three store nodes together.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, run_scenario, wait_until


def check_restore(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    digest = cluster.commit_notebook("analysis")
    backup_path = cluster.root / "backup.json"
    cluster.require_command("cluster", "backup", backup_path)
    cluster.require_command("fsck")
    node_ids = ["store-0", "store-1", "store-2", "worker-0"]
    for node_id in node_ids:
        cluster.signal_node(node_id, signal.SIGKILL)
    for node_id in node_ids:
        cluster.stop_node(node_id, signal.SIGKILL)
    for path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        path.unlink()
    shutil.rmtree(cluster.directory / "data" / "store-0")

    cluster.require_command("cluster", "restore", backup_path)
    if not IS_CONTROL:
        cluster.start_node("store-0")
        time.sleep(8)
    if cluster.run_command("cluster", "up", "--dir", cluster.directory).returncode:
        cluster.start_cluster()  # store-0 exits once if another node replaces its placement map.
    wait_until(cluster.is_replicated, 90, 0.5)
    cluster.run_command("fsck")
    checkpoint_digest = cluster.read_checkpoint("analysis")
    run_digest, executed_count = cluster.run_notebook("analysis")
    return (
        f"checkpoint={digest} run={digest} executed_count=0",
        f"checkpoint={checkpoint_digest} run={run_digest} executed_count={executed_count}",
    )


run_scenario(check_restore)
