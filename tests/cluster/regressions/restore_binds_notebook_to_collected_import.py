"""After `cluster restore`, an imported notebook uses a deleted import, and replaces the author's results.

Trigger: after the backup, an import is deleted, collected and repeated under its name. The coordinator is then lost
  and restored. One repetition shows the bug in half of the runs. The script repeats it until the nonces, which it
  reads from backups, are in that order.
Effect: the unchanged notebook of `import -o` executes every cell and task, although the present import is intact
  and `fsck` finds nothing. Nondeterministic results differ from the author's.
Cause: the restore adds the deleted ImportRecord, whose namespace differs only in its random nonce.
  notebook/checkpoints.py, `resolve_namespace`, takes the `min` of both.
--control restores a backup from after the last import.
"""

import json

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in


def import_and_back_up(cluster, index):
    """Return the key of the import's record, and the path of the backup that has it."""
    path = cluster.root / f"backup-{index}.json"
    cluster.require_command("delete", "heat")
    cluster.require_command("gc", "--keep-unused", "0s")
    cluster.require_command("import", cluster.root / "bundle", "-o", "imported")
    cluster.require_command("cluster", "backup", path)
    (key,) = (key for key in json.loads(path.read_text())["records"] if key.startswith("catalog/imports/"))
    return key, path


def check_restore(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    digest = cluster.commit_notebook("heat")
    cluster.require_command("export", "heat", cluster.root / "bundle")
    backups = [import_and_back_up(cluster, 0)]
    while len(backups) < 2 or backups[-1] < backups[-2]:
        backups.append(import_and_back_up(cluster, len(backups)))
    if get_last_line(cluster.require_command("run", "imported/heat.ipynb")) != digest:
        raise SetupError("the run before the restore did not reuse the import")
    cluster.require_command("cluster", "down")
    for database_path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        database_path.unlink()
    cluster.require_command("cluster", "restore", backups[-1 if IS_CONTROL else -2][1])
    cluster.start_cluster()
    cluster.require_command("fsck")
    result = cluster.require_command("run", "imported/heat.ipynb")
    print(result.stderr)
    return digest, get_last_line(result)


run_in(Deployment, check_restore)
