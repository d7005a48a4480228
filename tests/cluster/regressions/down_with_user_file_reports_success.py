"""`cluster down` prints "The cluster is stopped." and exits with 0 although it has stopped no node.

Promise: `recell cluster down --help`, "Stop every node". The upgrade and restore procedures rely on it.
Trigger: RECELL_CLUSTER names an issued admin credential that is saved as `cluster.toml` outside the cluster directory.
Cause: cli/commands/cluster.py, `stop_cluster`, takes that file's directory as the cluster directory, finds no pid files
  there, and never checks whether the nodes still answer.
--control uses the cluster directory's own file.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def check_down(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    credential_path = cluster.notebook_directory / "cluster.toml"
    cluster.require_command("credential", "issue", "alice", "--role", "admin", "-o", credential_path)
    environment = {} if IS_CONTROL else {"RECELL_CLUSTER": str(credential_path)}
    is_reported_stopped = cluster.run_command("cluster", "down", **environment).returncode == 0
    is_stopped = not any(map(cluster.get_node_pid, ("store-0", "store-1")))
    return f"reported as stopped: {is_stopped}", f"reported as stopped: {is_reported_stopped}"


run_in(Deployment, check_down)
