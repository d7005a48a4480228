"""`cluster restore` on an old copy of the coordinator hides its rollback, and confirmed commits are lost.

Promises: BRIEF-13, STORE-25, OPS-15, and CHANGELOG.md, "Store nodes stop if the coordinator has lost a commit".
Trigger: while the cluster is down, the coordinator's disk returns from an older snapshot. The operator restores
  the newest backup on top of it, without moving it away, and runs `up` and `fsck`.
Effect: every command succeeds, and the notebook's head is its older run. `gc` then deletes the newer run's results.
Cause: server/coordinator_backup.py, `restore_records`, takes the coordinator as intact unless a node has flagged it,
  although the backup's version vector is newer. It raises the restore number, so GuardedCoordinator accepts it.
--control runs `up` first, so that a store node detects the rollback before the same restore.
"""

import shutil

from harness import IS_CONTROL, SAMPLE_CELLS, get_last_line, run_scenario, write_notebook


def check_restore(cluster):
    data_directory, snapshot_directory = cluster.directory / "data", cluster.root / "snapshot"
    cluster.start_cluster("--stores", 2, "--workers", 1)
    cluster.commit_notebook("heat")
    cluster.require_command("cluster", "down")
    snapshot_directory.mkdir()
    for path in data_directory.glob("coordinator.sqlite*"):
        shutil.copy(path, snapshot_directory)
    cluster.start_cluster()
    write_notebook(cluster.notebook_directory / "heat.ipynb", [cell.replace("TAG", "2") for cell in SAMPLE_CELLS])
    digest = get_last_line(cluster.require_command("run", "heat.ipynb", "--name", "heat"))
    cluster.require_command("cluster", "backup", cluster.root / "backup.json")
    cluster.require_command("cluster", "down")
    for path in data_directory.glob("coordinator.sqlite*"):
        path.unlink()
    shutil.copytree(snapshot_directory, data_directory, dirs_exist_ok=True)
    if IS_CONTROL:
        cluster.run_command("cluster", "up", "--dir", cluster.directory)
        cluster.require_command("cluster", "down")
    cluster.require_command("cluster", "restore", cluster.root / "backup.json")
    cluster.start_cluster()
    cluster.require_command("fsck")
    cluster.require_command("gc", "--keep-unused", "0s")
    return digest, cluster.read_checkpoint("heat")


run_scenario(check_restore)
