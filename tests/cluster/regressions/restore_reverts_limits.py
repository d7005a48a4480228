"""After a restore, the minimum retention and the quotas are those of the backup, and a user's `gc` deletes protected results.

Symptom: the administrator sets `--min-retention 3d` after the last off-site backup. The coordinator is lost and restored
  as docs/cluster.md says. Every store node's own backup has the new limit, and the nodes add the later runs, but the limit
  is 0 again, without a message. Restoring the nodes' newer file does not bring it back either. A user's
  `gc --keep-unused 0s` then deletes a colleague's saved task results, and random ones return with other values.
Trigger: the restored backup has any earlier limit, such as a default quota. If it has none, the nodes do add the later limits.
Cause: the record of the limits had no version, so the first backup that was merged won.
--control takes the backup after the change.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def check_restored_limits(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    backup_path, user_file = cluster.root / "offsite.json", cluster.root / "bob.toml"
    cluster.require_command("credential", "issue", "bob", "-o", user_file)
    cluster.require_command("limits", "--default-quota", "2T")
    cluster.require_command("cluster", "backup", backup_path)
    cluster.require_command("limits", "--min-retention", "3d")
    if IS_CONTROL:
        cluster.require_command("cluster", "backup", backup_path)
    cluster.commit_notebook("analysis")
    samples = cluster.map_samples()
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()

    cluster.require_command("cluster", "restore", backup_path)
    cluster.start_cluster()
    cluster.require_command("fsck")
    cluster.require_command(
        "cluster", "restore", cluster.directory / "data/store-0/coordinator-backup.before-restore.json"
    )
    cluster.wait_for_replication()
    cluster.require_command("gc", "--keep-unused", "0s", RECELL_CLUSTER=user_file)
    actual = {
        "notebooks": cluster.list_notebooks(),
        "min_retention": cluster.read_json("limits")["min_retention"],
        "changed results": sum(old != new for old, new in zip(samples, cluster.map_samples(), strict=True)),
    }
    return {"notebooks": ["analysis"], "min_retention": 3 * 86400, "changed results": 0}, actual


run_in(Deployment, check_restored_limits)
