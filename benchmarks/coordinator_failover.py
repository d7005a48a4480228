"""Measures the longest client stall when a machine with etcd's leader and a store node stops answering."""

import json
import os
import tempfile
import time
from pathlib import Path

from recell.cluster.blocking_store import BlockingStore
from recell.formats.content import Payload
from recell.server.etcd_member import call_gateway
from tests.support.cluster import LocalCluster

DURATION = 10.0
REPEAT_COUNT = 4


def move_leadership(cluster: LocalCluster) -> str:
    """Make the first member, which every store node uses, the leader. Returns its node id."""
    config = cluster.config
    target = config.etcd_nodes[0]
    member_id = call_gateway(config, target, "maintenance/status", {})["header"]["member_id"]
    for node in config.etcd_nodes[1:]:
        call_gateway(config, node, "maintenance/transfer-leadership", {"targetID": member_id})
    assert call_gateway(config, target, "maintenance/status", {})["leader"] == member_id
    return target.id


def measure_stall(cluster: LocalCluster, pause_controller: bool) -> float:
    store = BlockingStore(cluster.config)
    store_id = next(
        node_id
        for node_id, status in cluster.get_statuses().items()
        if status["metrics"].get("store_is_controller") == pause_controller
    )
    for node_id in (move_leadership(cluster), store_id):
        cluster.pause_node(node_id)
    longest_stall, deadline = 0.0, time.monotonic() + DURATION
    while (start_time := time.monotonic()) < deadline:
        values = [os.urandom(4096) for _ in range(32)]
        contents = store.put([Payload([value]) for value in values])
        assert [bytes(frames[0]) for frames in store.get(contents)] == values
        longest_stall = max(longest_stall, time.monotonic() - start_time)
        time.sleep(0.02)
    store.close()
    return longest_stall


def main() -> None:
    for pause_controller in [False, True] * REPEAT_COUNT:
        with tempfile.TemporaryDirectory() as directory:
            cluster = LocalCluster(Path(directory))
            try:
                cluster.start("--etcd", "--workers", 0)
                stall = measure_stall(cluster, pause_controller)
            finally:
                cluster.destroy()
        print(json.dumps({"store_was_controller": pause_controller, "stall_s": round(stall, 2)}), flush=True)


if __name__ == "__main__":
    main()
