"""`cluster restore` makes a finished import attached again, and `import --wait` then fails for good.

Promise: "the bundle is not needed once `import --wait` returns".
Trigger: the backup is taken while an import is attached. The import finishes, the bundle is deleted, and the
  coordinator is lost and restored. To keep the import attached for the backup, the script damages a pack until then.
Effect: every `import --wait` of the cluster fails with "stays attached", although the store has all results.
Cause: server/coordinator_backup.py, `restore_records`, restores the ImportRecord with `is_attached`. bundle/service.py,
  `_complete_import`, needs the bundle even if the store lacks nothing.
--control takes the backup after `import --wait`.
"""

import shutil

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def check_restore(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    bundle_path, backup_path = cluster.root / "bundle", cluster.root / "backup.json"
    digest = cluster.commit_notebook("heat")
    cluster.require_command("export", "heat", bundle_path)
    cluster.require_command("delete", "heat")
    cluster.require_command("gc", "--keep-unused", "0s")
    pack_path = max((bundle_path / "packs").iterdir(), key=lambda path: path.stat().st_size)
    content = pack_path.read_bytes()
    pack_path.write_bytes(content[:50_000] + bytes(100) + content[50_100:])
    cluster.run_command("import", bundle_path, "--attach")  # Fails at the damaged pack, and stays attached.
    cluster.require_command("cluster", "backup", backup_path)
    cluster.run_command("import", "--wait")
    pack_path.write_bytes(content)
    cluster.require_command("import", "--wait")
    if IS_CONTROL:
        cluster.require_command("cluster", "backup", backup_path)
    shutil.rmtree(bundle_path)
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", backup_path)
    cluster.start_cluster()
    cluster.require_command("fsck")
    exit_status = cluster.run_command("import", "--wait").returncode
    return f"{digest}, import --wait 0", f"{cluster.read_checkpoint('heat')}, import --wait {exit_status}"


run_in(Deployment, check_restore)
