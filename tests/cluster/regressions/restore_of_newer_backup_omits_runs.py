"""Restoring the store nodes' newer backup omits the later runs of each notebook that the older backup has.

Promise: docs/cluster.md on `coordinator-backup.before-restore.json`: "If it is newer than `FILE`, restore
  it too, before the next `gc`". Only a run that was committed after the backup may lose its place in the history.
Trigger: a notebook is committed before and after an off-site backup. The coordinator is lost. The operator restores the
  off-site backup, starts the cluster, and restores the newer file, as the manual says.
Effect: the command exits with 0 and "Notebooks restored: 0". The name still means the older run, so `load_checkpoint`
  and `export` give outdated values, and `gc` may delete the newer checkpoint.
Cause: server/coordinator_backup.py, `restore_records`, skips every run of a notebook that exists (`current_histories`),
  also if the present history is a prefix of the backup's and came from a restore. It reports nothing that it skips.
--control restores only the newer backup.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in, write_notebook

READ_THRESHOLD = "import recell; print(recell.load_checkpoint('analysis')['threshold'])"


def commit_threshold(cluster, threshold):
    write_notebook(cluster.notebook_directory / "analysis.ipynb", [f"threshold = {threshold}"])
    cluster.require_command("run", "analysis.ipynb", "--name", "analysis")


def check_restore(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    store_directory, offsite_path = cluster.directory / "data" / "store-0", cluster.root / "offsite.json"
    commit_threshold(cluster, 30)
    cluster.require_command("cluster", "backup", offsite_path)
    commit_threshold(cluster, 32)
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    first_path = store_directory / "coordinator-backup.json" if IS_CONTROL else offsite_path
    cluster.require_command("cluster", "restore", first_path)
    cluster.start_cluster()
    cluster.require_command("cluster", "restore", store_directory / "coordinator-backup.before-restore.json")
    return "32", cluster.run_python("-c", READ_THRESHOLD).stdout.strip()


run_in(Deployment, check_restore)
