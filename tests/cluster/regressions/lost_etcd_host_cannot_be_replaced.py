"""An etcd member whose host is lost cannot move to another address, so `cluster restart` never works again.

Promise: docs/cluster.md, an edit of `cluster.toml` is applied, and a quorum admits an empty member.
Trigger: etcd-2 is lost. The operator gives it another address in `cluster.toml`, and runs `cluster up`.
Cause: `_replace_member` (server/etcd_member.py) removes only a member with the same peer URL, and etcd refuses to add a
member while another is down.
Control: the member keeps its address.
"""

# requires: faults

import shutil

from recell.cluster.config import load_config
from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line


def check_replacement(root, is_control):
    cluster = Cluster(root, options=["--etcd", "--stores", 1, "--workers", 1]).start_cluster()
    cluster.kill_nodes(*cluster.list_nodes())
    shutil.rmtree(cluster.get_data_directory("etcd-2"))
    path = cluster.directory / "cluster.toml"
    if not is_control:
        path.write_text(
            path.read_text().replace(load_config(path).get_node("etcd-2").address, "127.0.0.1:9000")
        )
    try:
        for command in ("up", "restart"):
            result = cluster.run_command(
                "cluster", command, "--dir", cluster.directory, "--timeout", 60, timeout=300
            )
            if result.returncode:
                break
    finally:
        cluster.run_command("cluster", "down", "--dir", cluster.directory)
    return result.returncode == 0, "the cluster restarts", get_last_line(result)


run_with_faults(check_replacement)
