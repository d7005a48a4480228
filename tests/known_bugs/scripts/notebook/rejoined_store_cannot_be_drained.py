"""A drained store node that starts again takes data, and no command can remove it afterwards.

Symptom: `drain` prints "Removed store-3." and the node exits. Its service manager restarts it (`Restart=always`,
  `RestartSec=2`, as in the manual's unit), and it holds partitions again. `cluster status` lists it, but
  `drain store-3` exits with 2: "the cluster file has no node with id 'store-3'". Once the unit is stopped, `status`
  advises `drain NODE --force`, which fails in the same way. The node stays a dead member for good. If two machines
  are retired like this, the partitions that they share stay unavailable, and `drain --force` cannot give them up.
Trigger: the node's unit restarts it once, before the operator has disabled it. `systemctl disable` without `--now`
  does not prevent that.
Cause (read from the code): server/launcher.py, `remove_nodes`, accepts only the ids in cluster.toml, unless a restore
  is in progress, whereas the controller admits any node that has a store credential.
--control does not start the drained node again.
"""

import shutil
import signal

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, wait_until
from tests.support.scenarios.workspace import run_in

HOSTS = [f"127.0.73.{index}" for index in (1, 2, 3, 4)]


def get_state(cluster, node_id):
    return next(
        (node["state"] for node in cluster.read_json("cluster", "status")["nodes"] if node["id"] == node_id),
        None,
    )


def check_removal(cluster):
    lines = [f"{host} store=1" for host in HOSTS]
    cluster.start_cluster(*cluster.write_host_options([f"{lines[0]} worker=1", *lines[1:]]))
    digest = cluster.commit_notebook("analysis")
    # The host has its own copy of the node file, which `drain` does not delete.
    node_file = cluster.directory / "nodes" / "store-3.host-copy"
    shutil.copy(cluster.directory / "nodes" / "store-3.toml", node_file)
    cluster.require_command("cluster", "drain", "store-3")
    if not IS_CONTROL:
        process = cluster.start_logged_process("restarted", "recell", "node", node_file)
        wait_until(lambda: process.poll() is not None or get_state(cluster, "store-3") == "up", 30, 0.5)
        if get_state(cluster, "store-3"):
            cluster.wait_for_replication()
            cluster.run_command("cluster", "drain", "store-3")
        process.send_signal(signal.SIGTERM)
        process.wait()
        wait_until(lambda: get_state(cluster, "store-3") in (None, "down"), 30, 0.5)
        print(cluster.run_command("cluster", "status").stdout)
        cluster.run_command("cluster", "drain", "store-3", "--force")
    return (None, digest), (get_state(cluster, "store-3"), cluster.read_checkpoint("analysis"))


run_in(Deployment, check_removal)
