"""A dead store node disappears from the dashboard and the metrics if it was added after their cluster file was read.

Trigger: the dashboard runs for Prometheus, as documented. `cluster up --stores 4` adds a node, which later crashes.
Effect: `recell_node_up` has no sample for it, so the documented alert on the value 0 never fires. The overview omits
  the node. With an earlier user's file, `cluster status` omits it too, and `doctor` says that all nodes are up.
Cause: server/cluster_status.py, fetch_cluster_status, lists the nodes of the cluster file and the live routes, but
  not the members of the placement map that are down.
--control crashes a node that existed when the dashboard started.
"""

import http.client
import re
import signal
import subprocess

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, wait_until
from tests.support.scenarios.workspace import run_in


def check_metrics(cluster):
    cluster.start_cluster("--stores", 3, "--workers", 1)
    dashboard = subprocess.Popen(
        ["recell", "dashboard"], env=cluster.environment, stdout=subprocess.PIPE, text=True
    )
    cluster.processes.append(dashboard)
    port, token = re.search(r":(\d+)/\?recell_token=(\S+)", dashboard.stdout.readline()).groups()
    node_id = "store-2" if IS_CONTROL else "store-3"

    def read_samples():
        connection = http.client.HTTPConnection("127.0.0.1", int(port), timeout=30)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        return re.findall(
            rf'recell_node_up{{node="{node_id}".*}} (\S+)', connection.getresponse().read().decode()
        )

    cluster.start_cluster("--stores", 4)
    cluster.wait_for_replication()
    print("before the crash:", read_samples())
    cluster.stop_node(node_id, signal.SIGKILL)
    wait_until(lambda: read_samples() == ["0.0"], 20, 1)
    return f"recell_node_up of {node_id}: ['0.0']", f"recell_node_up of {node_id}: {read_samples()}"


run_in(Deployment, check_metrics)
