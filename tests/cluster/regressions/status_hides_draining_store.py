"""`cluster status` shows a store node as `up` after an interrupted `drain` has moved all of its data away.

Promise: "`cluster status` gives each node's true state". docs/cluster.md lists the state `draining`.
Trigger: `cluster drain` is interrupted while it waits for a stopped node. That node starts again.
Effect: the drained node serves no partition and gets no new data, also after `cluster restart`, but is listed as `up`.
Cause: server/cluster_status.py takes a node's state from its process, and ignores `Member.is_draining`.
--control omits the drain.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, SetupError, wait_until
from tests.support.scenarios.workspace import run_in


def check_status(cluster):
    def get_status():
        return next(
            node for node in cluster.read_json("cluster", "status")["nodes"] if node["id"] == "store-0"
        )

    cluster.start_cluster("--stores", 3, "--workers", 0)
    cluster.stop_node("store-2")
    if not IS_CONTROL and cluster.run_command("cluster", "drain", "store-0", timeout=10).returncode != 124:
        raise SetupError("drain exited within timeout=10 s")
    cluster.start_cluster()
    cluster.require_command("cluster", "restart")
    if not wait_until(lambda: bool(get_status()["metrics"]["store_primary_partitions"]) == IS_CONTROL, 30):
        raise SetupError(f"unexpected store_primary_partitions: {get_status()}")
    return "up" if IS_CONTROL else "draining", get_status()["state"]


run_in(Deployment, check_status)
