"""While one store node keeps restarting, every `gc` exits with 0 and reclaims nothing.

Trigger: a notebook is deleted. Four times, one store node restarts, a script connects, and `gc` runs.
Cause: `gc/guard.py::GcGuard.observe` raises the floor of every primary with a changed partition to the present
epoch. Any session opened before the next cycle has that epoch too, so `select_unstamped` returns nothing.
Control: no node restarts.
"""

import sys

from harness import Cluster, run_scenario, write_notebook

CONNECT = "import os, sys, recell; recell.connect(os.environ['RECELL_CLUSTER']); print(flush=True); sys.stdin.read()"


def check_reclamation(root, is_control):
    cluster = Cluster(root).start_cluster()
    path = write_notebook(root / "project" / "a.ipynb", ["import os\nvalue = os.urandom(20_000_000)"])
    cluster.require_command("run", path, "--name", "analysis")
    cluster.collect_garbage()
    cluster.require_command("delete", "analysis")
    reclaimed_sizes = []
    for _ in range(4):
        if not is_control:
            cluster.kill_nodes("store-1")
            cluster.start_cluster()
        client = cluster.start_client(sys.executable, "-c", CONNECT)
        client.stdout.readline()
        reclaimed_sizes.append(cluster.collect_garbage()["reclaimed_bytes"])
        cluster.finish_client(client)
    return (
        any(reclaimed_sizes),
        "some cycle reclaims the deleted notebook",
        f"reclaimed_bytes={reclaimed_sizes}",
    )


run_scenario(check_reclamation)
