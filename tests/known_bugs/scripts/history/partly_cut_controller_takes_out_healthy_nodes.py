"""A controller that loses its links to two of four peers takes both out, and the cluster stops until the cut ends.

Trigger: five store nodes. The controller cannot reach two nodes that share partitions. All other links work.
Cause: `replication/failure_detector.py::FailureDetector.assess_members` counts both as dead, and
`replication/peers.py::Peers.poll_lost_contact` needs three of four peers to replace the controller. Taking the
controller out alone would leave every partition available.
Control: the same two links are cut for a node that is not the controller.
"""

import time

from harness import Cluster, apply_rules, get_last_line, run_scenario

FIRST_GROUP_ID = 54321
SCRIPT = """
import recell

@recell.task
def double_value(value):
    return 2 * value

print(sum(double_value.map(range(100)).result()))
"""


class TaggedCluster(Cluster):
    """Each node has its own group id, by which the packet filter recognizes its packets."""

    def get_group_id(self, node):
        return FIRST_GROUP_ID + self.list_nodes().index(node)

    def build_node_command(self, node):
        return [
            "setpriv",
            f"--regid={self.get_group_id(node)}",
            "--keep-groups",
            *super().build_node_command(node),
        ]


def check_availability(root, is_control):
    cluster = TaggedCluster(root, store_count=5).start_cluster()
    stores, statuses = cluster.list_nodes("store"), cluster.get_statuses()
    index = next(index for index, node in enumerate(stores) if statuses[node]["metrics"]["store_is_controller"])
    node, *peers = (stores[(index + is_control + offset) % len(stores)] for offset in range(3))
    rules = "".join(
        f"meta skgid {cluster.get_group_id(source)} ip daddr {cluster.hosts[target]} drop; "
        for peer in peers
        for source, target in ((node, peer), (peer, node))
    )
    apply_rules(f"table ip cut {{ chain output {{ type filter hook output priority 0; {rules}}}; }}")
    time.sleep(10)
    result = cluster.run_python(SCRIPT, timeout=60)
    actual = "no answer within 60 s" if result.returncode < 0 else get_last_line(result)
    print(f"cut {node} from {peers}; unavailable partitions:", end=" ")
    print(cluster.get_statuses()[stores[index]]["metrics"]["store_unavailable_partitions"])
    return actual == "9900", "9900", actual


run_scenario(check_availability)
