"""After the documented restore, a store node with a new disk never starts, and its advice stops all others.

Trigger: one disk with the SQLite coordinator and store-0 is replaced. The operator runs `cluster up`, which
  reports the lost coordinator, and then follows docs/cluster.md#backup exactly.
Effect: store-0 refuses with "run `recell cluster restore data/store-0/coordinator-backup.json`". That file has no
  notebook, and restoring it makes store-1 and store-2 exit with the same message. No backup starts all nodes.
Cause: server/coordinator_backup.py, BackupService.verify_coordinator: a node without a backup file writes a new
  `cluster/instance` to the empty coordinator and saves it. restore_records overwrites that key unconditionally.
--control leaves out the `cluster up` before the restore.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, run_scenario

STORE_IDS = ["store-0", "store-1", "store-2"]


def remove_coordinator(cluster):
    for path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        path.unlink()


def restore_and_list_stores(cluster, backup_path):
    cluster.require_command("cluster", "down")
    remove_coordinator(cluster)
    cluster.run_command("cluster", "restore", backup_path)
    cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 90)
    time.sleep(5)
    return [node_id for node_id in STORE_IDS if cluster.get_node_pid(node_id)]


def check_restore(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    cluster.commit_notebook("analysis")
    backup_path = cluster.root / "backup.json"
    cluster.require_command("cluster", "backup", backup_path)
    for node_id in [*STORE_IDS, "worker-0"]:
        cluster.stop_node(node_id, signal.SIGKILL)
    remove_coordinator(cluster)
    shutil.rmtree(cluster.directory / "data" / "store-0")
    if not IS_CONTROL:
        cluster.run_command("cluster", "up", "--dir", cluster.directory, "--timeout", 20)
    running_ids = restore_and_list_stores(cluster, backup_path)
    if running_ids != STORE_IDS:
        advised_path = cluster.directory / "data" / "store-0" / "coordinator-backup.json"
        print("running after the restore that store-0 advises:", restore_and_list_stores(cluster, advised_path))
    return f"running={STORE_IDS}", f"running={running_ids}"


run_scenario(check_restore)
