"""A removed store node boots again and adds a deleted notebook to the running cluster. Every `gc` then fails.

Promise: `list` shows no deleted notebook. Commit e14c2808 passes.
Trigger: the coordinator is lost, and one store node's host stays down. As docs/cluster.md#backup says, the operator
restores a backup and removes that node with `drain --force`. Later a notebook is deleted and collected. The repaired
host then boots, and starts the node from its own copy of the node file.
Cause: `BackupService.reconcile_backup` (server/coordinator_backup.py) merges the node's backup whenever it is newer
than the restored file, even if the recovery has ended and the node is no longer a member.
Control: the host does not boot again.
"""

# requires: faults

import shutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook


def check_deletion(root, is_control):
    cluster = Cluster(root, options=["--stores", 3, "--workers", 1]).start_cluster()
    notebook = write_notebook(root / "deleted.ipynb", ["import os\nvalue = os.urandom(10_000)"])
    cluster.require_command("run", notebook, "--name", "deleted")
    cluster.require_command("cluster", "backup", root / "backup.json")
    cluster.require_command("run", write_notebook(root / "kept.ipynb", ["value = 1"]), "--name", "kept")
    cluster.processes["store-2"].terminate()
    cluster.processes["store-2"].wait()
    cluster.kill_nodes(*cluster.list_nodes())
    for path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        path.unlink()
    node_path = cluster.directory / "nodes" / "store-2.toml"
    shutil.copy(node_path, root / "host-copy.toml")  # `drain` cannot delete a file on a host that is down.
    cluster.require_command("cluster", "restore", root / "backup.json")
    cluster.start_nodes("store-0", "store-1", "worker-0")

    def wait_for_restart(node):
        def has_started():
            return cluster.read_log(node).count("listening on") > 1 or not cluster.is_running(node)

        require_condition(wait_until(has_started, 120), f"{node} did not start")

    wait_for_restart("store-0")
    wait_for_restart("store-1")
    cluster.require_command("cluster", "drain", "store-2", "--force")
    cluster.require_command("delete", "deleted")
    cluster.collect_garbage()
    expected = (cluster.list_notebooks(), 0)
    if not is_control:
        shutil.copy(root / "host-copy.toml", node_path)
        cluster.start_nodes("store-2")
        wait_for_restart("store-2")
    result = cluster.run_command("gc")
    print(get_last_line(result))
    actual = (cluster.list_notebooks(), result.returncode)
    return actual == expected, expected, actual


run_with_faults(check_deletion)
