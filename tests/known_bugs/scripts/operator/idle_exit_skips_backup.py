"""The embedded cluster writes no coordinator backup when it exits for being idle.

Trigger: RECELL_IDLE_TIMEOUT is well under 600 s, here 5 s. A notebook is committed, the cluster exits by itself, and
  coordinator.sqlite is lost later. At the default timeout, the periodic backup nearly always covers the last commit.
Effect: the backup that the error message names restores no notebook.
Cause: cli/commands/node.py gives EmbeddedLifetime `Node.stop`, not `Node.start_drain`, so BackupService.drain never
runs.
--control stops the cluster with `recell cluster down`.
"""

from harness import IS_CONTROL, SetupError, run_scenario, wait_until


def check_backup(cluster):
    del cluster.environment["RECELL_CLUSTER"]
    cluster.environment |= {"RECELL_IDLE_TIMEOUT": "5", "RECELL_WORKERS": "1"}
    cluster.directory = cluster.root / "home" / "cluster"
    cluster.commit_notebook("analysis")
    if IS_CONTROL:
        cluster.require_command("cluster", "down")
    if not wait_until(lambda: cluster.get_node_pid("store-0") is None, 60):
        raise SetupError("store-0 did not exit within 60 s")
    for path in (cluster.directory / "data").glob("coordinator.sqlite*"):
        path.unlink()
    cluster.run_command("list")
    cluster.require_command("cluster", "down")
    cluster.require_command("cluster", "restore", cluster.directory / "data" / "store-0" / "coordinator-backup.json")
    return "notebooks=['analysis']", f"notebooks={cluster.list_notebooks()}"


run_scenario(check_backup)
