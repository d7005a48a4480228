"""A command that starts while every store node restarts fails after 3 s instead of retrying for 120 s.

Trigger: all store nodes are down for 10 s.
Cause: `cluster/store_router.py::StoreRouter.discover_routes` gave up after 3 s of refused connections.
Control: the command starts after the restart.
"""

# requires: faults

import time

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line


def check_command(root, is_control):
    cluster = Cluster(root).start_cluster()
    cluster.kill_nodes(*cluster.list_nodes("store"))
    client = None if is_control else cluster.start_client("recell", "list")
    time.sleep(10)
    cluster.start_cluster()
    result = cluster.finish_client(client or cluster.start_client("recell", "list"))
    return result.returncode == 0, "status 0", f"status {result.returncode} {get_last_line(result)}"


run_with_faults(check_command)
