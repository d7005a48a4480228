"""`cluster restore` adds checkpoints that GC has collected, after which no `gc` runs and `log` fails.

Trigger: after the backup, a notebook is edited, pruned and collected. The coordinator is then lost and restored as
  documented, and the notebook runs again.
Effect: `recell log NAME` fails with "The store lacks content". Every `gc` of the cluster refuses until someone prunes.
Cause: server/coordinator_backup.py, `restore_records`, does not check the runs, and `fsck` does not drop them.
  cli/commands/log.py loads every run's manifest.
--control omits the prune.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in, write_notebook


def check_restore(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    path, backup_path = cluster.notebook_directory / "heat.ipynb", cluster.root / "backup.json"
    write_notebook(path, ["threshold = 30"])
    cluster.require_command("run", path)
    cluster.require_command("cluster", "backup", backup_path)
    write_notebook(path, ["threshold = 35"])
    cluster.require_command("run", path)
    if not IS_CONTROL:
        cluster.require_command("prune", "heat", "--keep", 1)
    cluster.require_command("gc", "--keep-unused", "0s")
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", backup_path)
    cluster.start_cluster()
    cluster.run_command("fsck")
    cluster.require_command("run", path)
    log, collection = cluster.run_command("log", "heat"), cluster.run_command("gc")
    return "log 0, gc 0", f"log {log.returncode}, gc {collection.returncode}"


run_in(Deployment, check_restore)
