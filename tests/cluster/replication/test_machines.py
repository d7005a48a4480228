"""Several store nodes share each machine, and fail or slow down together. All times are virtual."""

import asyncio
import collections

import pytest
from msgspec.structs import replace

from recell.cluster.placement import create_placement
from recell.cluster.replication.admission import list_witnesses
from recell.cluster.replication.planner import plan_placement
from recell.formats.errors import StorageFullError
from recell.storage.engine import RESERVED_BYTES
from tests.cluster.replication.test_failover import StoredData
from tests.cluster.replication.test_planner import create_members
from tests.cluster.replication.test_slow_nodes import list_down_nodes, write_repeatedly
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import get_time, simulated
from tests.support.simulation.scenarios import expect_unavailable
from tests.support.simulation.store_workload import check_replicas_equal, create_blob

SLOWNESS = {
    "disk": lambda node: setattr(node, "disk_delay", 0.5),
    "links": lambda node: node.cluster.network.delay_links([node.id], node.cluster.nodes, 0.15),
    "pauses": lambda node: node.throttle_cpu(3.0, 1.0),
}


def create_cluster(machine_count=3):
    return SimulatedCluster(store_count=3 * machine_count, partition_count=18, nodes_per_machine=3)


def list_machine_nodes(cluster, index):
    return cluster.list_siblings(cluster.nodes[f"store-{3 * index}"])


@pytest.mark.parametrize("slowness", SLOWNESS)
@simulated
async def test_slow_machine_is_evicted_as_a_whole(slowness):
    async with create_cluster() as cluster:
        client, nodes = await cluster.connect_client(), list_machine_nodes(cluster, 2)
        for node in nodes:
            SLOWNESS[slowness](node)
        samples = await write_repeatedly(cluster, client, 22)
        assert (
            set(list_down_nodes(cluster)) == set(cluster.placement.probations) == {node.id for node in nodes}
        )
        assert max(duration for start_time, duration in samples if start_time > 17) < 0.2


@simulated
async def test_nodes_of_only_one_machine_are_evicted_at_a_time():
    async with create_cluster(4) as cluster:
        for node_id in ("store-4", "store-6"):
            cluster.nodes[node_id].disk_delay = 1
        await write_repeatedly(cluster, await cluster.connect_client(), 10)
        assert len(cluster.placement.probations) == 2 and len(list_down_nodes(cluster)) == 1


@simulated
async def test_eviction_counts_the_space_of_a_shared_disk_once():
    async with create_cluster() as cluster:
        client = await cluster.connect_client()
        await client.put_blobs([create_blob(cluster.random, 20_000) for _ in range(900)])
        for node in cluster.nodes.values():  # Room for one node's data, but not for a machine's.
            node.disk.free_bytes = 3 * RESERVED_BYTES + 9_000_000
        for node in list_machine_nodes(cluster, 2):
            node.disk_delay = 0.5
        await write_repeatedly(cluster, client, 8)
        assert len(cluster.placement.probations) == 3 and not list_down_nodes(cluster)


@simulated
async def test_writes_leave_a_reserve_for_each_node_of_a_machine():
    async with create_cluster() as cluster:
        for node in cluster.nodes.values():
            node.disk.free_bytes = 2 * RESERVED_BYTES
        with pytest.raises(StorageFullError, match="needs 768 MiB"):
            await StoredData(cluster, await cluster.connect_client()).write()


@pytest.mark.parametrize("fault", ["power loss", "broken link", "isolation from stores"])
@pytest.mark.parametrize("has_controller", [False, True])
@simulated
async def test_failure_of_a_machine_delays_writes_for_under_five_seconds(fault, has_controller):
    async with create_cluster() as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        await asyncio.sleep(1)
        machines = [list_machine_nodes(cluster, index) for index in range(3)]
        machines.sort(key=lambda nodes: (cluster.get_controller() in nodes) != has_controller)
        failed_ids, *other_ids = ([node.id for node in nodes] for nodes in machines)
        if fault == "power loss":
            for node in machines[0]:
                node.crash(is_silent=True)
        else:
            cluster.network.partition_hosts(
                failed_ids, other_ids[1] + other_ids[0] * (fault != "broken link")
            )
        fault_time = get_time()
        await StoredData(cluster, client).write()
        await data.verify()
        assert get_time() - fault_time < 5
        await asyncio.sleep(10)
        settled_version = cluster.placement.version
        await asyncio.sleep(10)
        assert cluster.placement.version == settled_version and cluster.placement.is_clean
        assert len({cluster.nodes[node_id].config.machine for node_id in list_down_nodes(cluster)}) == 1


@simulated
async def test_added_processes_take_their_share_and_a_machine_can_then_be_lost():
    async with SimulatedCluster(partition_count=18) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        for index in range(6):
            node = cluster.add_node()
            node.config = replace(node.config, machine=f"store-{index % 3}")
        await cluster.recover()
        await asyncio.sleep(1)
        assert all(node.storage.engine.scan_records() for node in cluster.nodes.values())
        check_replicas_equal(cluster)
        for node in cluster.list_siblings(cluster.nodes["store-1"]):
            node.crash()
        await data.verify()


def test_machines_hold_equal_shares_whatever_their_number_of_nodes():
    members = {key: item for key, item in create_members(12, 4).items() if key not in ("store-1", "store-2")}
    placement = plan_placement(create_placement(768, 2), members)
    counts = collections.Counter(node_id for item in placement.partitions for node_id in item.replicas)
    assert counts == {
        node_id: 256 if item.machine == "machine-0" else 128 for node_id, item in members.items()
    }
    for node_id in members:
        assert len({members[item].machine for item in [node_id, *list_witnesses(placement, node_id)]}) == 3


@simulated
async def test_partition_whose_replicas_share_a_machine_is_not_served(monkeypatch):
    def select_any_nodes(candidates, members, count):
        return tuple(dict.fromkeys(candidates))[:count]

    async with SimulatedCluster(store_count=2) as cluster:
        client, node = await cluster.connect_client(), cluster.nodes["store-1"]
        client.retry_timeout = 15
        monkeypatch.setattr("recell.cluster.replication.planner.select_distinct_machines", select_any_nodes)
        node.crash()
        node.config = replace(node.config, machine="store-0")
        node.start()
        await asyncio.sleep(5)
        assert not cluster.placement.unavailable_count
        await expect_unavailable(client.put_blobs([create_blob(cluster.random)]))
