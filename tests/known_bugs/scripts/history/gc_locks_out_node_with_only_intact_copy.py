"""`gc` waits forever for a running store node that it keeps out of the cluster itself. Reads fail meanwhile.

Trigger: one bit of a checkpoint's record is corrupt on one node. The other holder has been restarted within the
last hour, and is restarted again. `gc` starts while it is down, and the node runs again 5 s later.
Cause: `replication/maintenance.py::MaintenanceWindow` defers the node as flapping, and
`Controller._plan_successor` overrides that only for a partition without replicas, not for an unreachable blob.
The traversal waits 120 s for that blob, which `gc/client.py::call_collector` counts as progress, and starts again.
Control: the same faults, but `gc` starts after the node has returned.
"""

import json
import time

from harness import Cluster, get_last_line, require_condition, run_scenario, write_notebook

LOAD = "import recell; print(len(recell.load_checkpoint('analysis')['value']))"


def check_rejoin(root, is_control):
    cluster = Cluster(root).start_cluster()
    path = write_notebook(root / "project" / "a.ipynb", ["import os", "value = os.urandom(100_000)"])
    cluster.require_command("run", path, "--name", "analysis")
    digest = bytes.fromhex(json.loads(cluster.require_command("list", "--json"))["notebooks"][0]["checkpoint"])
    packs = {
        node: pack
        for node in cluster.list_nodes("store")
        for pack in (cluster.get_data_directory(node) / "packs").glob("*.pack")
        if digest in pack.read_bytes()
    }
    require_condition(len(packs) == 2, f"the checkpoint is on {sorted(packs)}")
    corrupt_node, intact_node = packs
    cluster.kill_nodes(intact_node)
    cluster.start_cluster()
    time.sleep(3)
    cluster.flip_bit(corrupt_node, digest)
    cluster.kill_nodes(intact_node)
    time.sleep(3)
    collection = None if is_control else cluster.start_client("recell", "gc")
    time.sleep(5)
    cluster.start_nodes()
    time.sleep(10)
    collection = collection or cluster.start_client("recell", "gc")
    value = get_last_line(cluster.run_python(LOAD))
    state = cluster.get_statuses()[intact_node]["state"]
    status = cluster.finish_client(collection, 130).returncode
    actual = f"{intact_node} is {state}; gc {'does not end' if status < 0 else f'exits with {status}'}; {value}"
    expected = f"{intact_node} is up; gc exits with 0; 100000"
    return actual == expected, expected, actual


run_scenario(check_rejoin)
