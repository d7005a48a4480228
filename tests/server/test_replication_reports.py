"""What `recell cluster status` and `recell doctor` say about the number of copies."""

import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from recell.cluster.placement import Member, create_placement
from recell.cluster.replication.planner import plan_placement
from recell.server import doctor
from recell.server.cluster_status import describe_replication
from recell.server.status import NodeStatus, Volume
from tests.support.cluster import wait_until

# Three machines with two store nodes each.
MEMBERS = {f"store-{index}": Member(f"host:{index}", f"machine-{index // 2}", "", "") for index in range(6)}
CLEAN_PLACEMENT = plan_placement(create_placement(6, 2), MEMBERS)


def check_storage(placement, get_device=lambda member: member.machine):
    metrics = {
        "storage_free_bytes": 1e12,
        "store_recovering_partitions": 0,
        "store_unavailable_partitions": 0,
    }
    stores = [
        NodeStatus(
            id=node_id,
            roles=("store",),
            state="up",
            address=member.address,
            metrics=metrics,
            volume=Volume(get_device(member), None),
        )
        for node_id, member in MEMBERS.items()
    ]
    return [item.message for item in doctor._check_storage(SimpleNamespace(replicas=2), stores, placement)]


def test_only_a_device_of_several_machines_can_lose_every_copy():
    assert check_storage(CLEAN_PLACEMENT) == ["2 copies on separate local devices"]
    assert "share one device" in check_storage(CLEAN_PLACEMENT, lambda member: "shared")[0]


def test_data_of_an_absent_node_is_reported_with_one_copy():
    absent = replace(MEMBERS["store-0"], is_up=False)
    placement = plan_placement(CLEAN_PLACEMENT, MEMBERS | {"store-0": absent})
    (copies,) = describe_replication(placement)
    assert copies.startswith("2 of 6 partitions have data with fewer than 2 available copies")
    assert check_storage(placement) == [copies]


@pytest.mark.parametrize("is_draining", [False, True])
def test_planned_move_keeps_every_copy(is_draining):
    member = replace(MEMBERS["store-0"], is_draining=is_draining)
    placement = plan_placement(CLEAN_PLACEMENT, MEMBERS | {"store-0": member})
    assert placement.is_clean != is_draining and not describe_replication(placement)


def test_status_reports_unavailable_partitions(create_cluster):
    cluster = create_cluster(stores=2, workers=1)
    assert "partitions" not in cluster.run_recell("cluster", "status").stdout
    cluster.kill_nodes("store-1")
    wait_until(
        lambda: "64 of 64 partitions are unavailable" in cluster.run_recell("cluster", "status").stdout
    )
    assert (
        json.loads(cluster.run_recell("cluster", "status", "--json").stdout)["unavailable_partitions"] == 64
    )
