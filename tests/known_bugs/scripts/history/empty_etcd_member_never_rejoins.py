"""An etcd member with an empty disk crashes at every start if its peers were unreachable at its first start.

Trigger: the disk of a follower is replaced, and its first request to each peer fails (here for 6 s, as when the
network is not up yet). The other two members run throughout.
Cause: `server/etcd_member.py::_replace_member` returns False if no peer answers once, so etcd bootstraps with its
former member id and panics at the leader's heartbeat ("tocommit is out of range"). It has then written a WAL,
so `prepare_member` never tries to replace the member again.
Control: the peers are reachable.
"""

import re
import shutil
import time

from harness import Cluster, apply_rules, run_scenario, wait_until


def check_rejoin(root, is_control):
    cluster = Cluster(root).start_cluster()
    time.sleep(3)
    node = next(
        node
        for node in cluster.list_nodes("etcd")
        if re.findall(r"became (\w+) at term", cluster.read_log(node))[-1] == "follower"
    )
    cluster.kill_nodes(node)
    shutil.rmtree(cluster.get_data_directory(node))
    if not is_control:
        apply_rules(
            "table ip outage { chain input { type filter hook input priority 0; "
            "tcp dport { 7403, 7404 } tcp flags syn drop; }; }"
        )
    cluster.start_nodes(node)
    wait_until((cluster.get_data_directory(node) / "etcd").exists, 10)
    time.sleep(1)
    if not is_control:
        apply_rules("delete table ip outage")

    def restart_and_poll():
        cluster.start_nodes(node)  # As systemd does with Restart=always.
        return cluster.get_statuses()[node]["state"] == "up"

    is_up = wait_until(restart_and_poll, 75, 2)
    panic_count = cluster.read_log(node).count("panic: tocommit")
    return (
        is_up,
        f"{node} is up within 75 s",
        f"{node} is {'up' if is_up else 'down'} after {panic_count} panics",
    )


run_scenario(check_rejoin)
