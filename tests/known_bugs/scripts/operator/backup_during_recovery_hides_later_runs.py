"""Restoring a backup that was written during an unfinished recovery loses the store nodes' later runs.

Promises: STORE-25, OPS-16, and docs/cluster.md, "The store nodes add the runs that were committed after the backup".
Trigger: a scheduled `cluster backup` runs between `cluster restore` and `cluster up`. The first store node to start
  writes such a backup too. The new coordinator is lost as well, and the newest file is restored.
Effect: a notebook that was committed after the first backup is absent, although the store nodes had its run.
Cause: server/coordinator_backup.py, `_VersionVector.includes_vector`, takes a higher restore number to include every
  earlier change, even while the placement map still awaits the nodes that hold them.
--control restores the older file again.
"""

from harness import IS_CONTROL, run_scenario


def lose_and_restore_coordinator(cluster, backup_path):
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", backup_path)


def check_restore(cluster):
    older_path, newer_path = cluster.root / "older.json", cluster.root / "newer.json"
    cluster.start_cluster("--stores", 2, "--workers", 1)
    cluster.commit_notebook("heat")
    cluster.require_command("cluster", "backup", older_path)
    cluster.commit_notebook("rain")
    cluster.require_command("cluster", "down")
    lose_and_restore_coordinator(cluster, older_path)
    cluster.require_command("cluster", "backup", newer_path)
    lose_and_restore_coordinator(cluster, older_path if IS_CONTROL else newer_path)
    cluster.start_cluster()
    return ["heat", "rain"], cluster.list_notebooks()


run_scenario(check_restore)
