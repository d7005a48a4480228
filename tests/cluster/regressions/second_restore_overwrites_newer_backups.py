"""A second `cluster restore` makes the store nodes overwrite the only backups that have the newest notebooks.

Promise: CHANGELOG.md, "`cluster restore` keeps later revocations and newer backups".
Trigger: the coordinator is lost. The operator restores an off-site backup, starts the cluster and finds notebooks
  missing, then restores a later off-site backup and starts the cluster again.
Effect: no `coordinator-backup.before-restore.json` has the notebook that was committed after both backups. Its name and
  history are lost, and `gc` will delete its checkpoint.
Cause: server/coordinator_backup.py, `BackupService.reconcile_backup`, replaces that file after every restore, also by
  a backup that was written after the previous restore.
--control restores only the later backup.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def check_restore(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    backup_paths = []
    for name in ("first", "second"):
        cluster.commit_notebook(name)
        backup_paths.append(cluster.root / f"{name}-backup.json")
        cluster.require_command("cluster", "backup", backup_paths[-1])
    cluster.commit_notebook("third")
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    for backup_path in backup_paths[1:] if IS_CONTROL else backup_paths:
        cluster.require_command("cluster", "down")
        cluster.require_command("cluster", "restore", backup_path)
        cluster.start_cluster()
    for backup_path in sorted(cluster.directory.glob("data/store-*/coordinator-backup*")):
        cluster.require_command("cluster", "restore", backup_path)
    return ["first", "second", "third"], cluster.list_notebooks()


run_in(Deployment, check_restore)
