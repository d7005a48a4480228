"""A store node that is much slower than its peers is evicted, and returns after probation."""

import asyncio

import pytest

from recell.cluster.replication.messages import Latencies
from recell.cluster.replication.outliers import find_slow_disks
from recell.cluster.replication.probation import INDEX_UPDATE_CONFIRMATION_DURATION, MIN_PROBATION_DURATION
from recell.storage.engine import RESERVED_BYTES
from tests.cluster.replication.test_failover import StoredData
from tests.cluster.replication.test_store_faults import corrupt_blob
from tests.support.simulated_disk import SimulatedStorage
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.coordinator import COORDINATOR_HOST
from tests.support.simulation.loop import get_time, simulated, wait_until
from tests.support.simulation.store_workload import create_blob

# An operation on the simulated disk takes `disk_delay` on average.
FAULTS = {
    "disk 0.2 s": ("slow disk", lambda node: setattr(node, "disk_delay", 0.2)),
    "disk 2 s": ("slow disk", lambda node: setattr(node, "disk_delay", 2)),
    "hung disk": ("slow disk", lambda node: setattr(node, "disk_delay", 1e6)),
    "cpu": ("slow CPU", lambda node: node.throttle_cpu(0.5, 0.03)),
    "links": (
        "slow network",
        lambda node: node.cluster.network.delay_links([node.id], node.cluster.nodes, 0.15),
    ),
}


def create_cluster(store_count):
    return SimulatedCluster(store_count=store_count, partition_count=2 * store_count)


def list_down_nodes(cluster):
    return [node_id for node_id, member in cluster.placement.members.items() if not member.is_up]


async def write_repeatedly(cluster, client, duration):
    """Return the start time and the duration of each write, relative to this call."""
    samples, first_time = [], get_time()
    while (start_time := get_time()) < first_time + duration:
        await StoredData(cluster, client).write()
        samples.append((start_time - first_time, get_time() - start_time))
        await asyncio.sleep(0.5)
    return samples


@pytest.mark.parametrize(("store_count", "is_controller"), [(3, False), (3, True), (8, False)])
@pytest.mark.parametrize("fault", FAULTS)
@simulated
async def test_slow_node_delays_no_write_after_five_seconds(fault, store_count, is_controller):
    async with create_cluster(store_count) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        node = next(n for n in cluster.nodes.values() if (n is cluster.get_controller()) == is_controller)
        cause, inject_fault = FAULTS[fault]
        inject_fault(node)
        samples = await write_repeatedly(cluster, client, 2 * MIN_PROBATION_DURATION)
        assert max(start + duration for start, duration in samples if duration > 0.2) < 5
        assert list_down_nodes(cluster) == [node.id] and cluster.get_controller() not in (node, None)
        state, reason = node.store.get_degradation()
        assert state == "slow" and reason.startswith(cause)
        await data.verify()


@simulated
async def test_one_end_of_a_slow_link_is_evicted():
    async with create_cluster(5) as cluster:
        ends = cluster.placement.partitions[0].replicas
        cluster.network.delay_links(ends[:1], ends[1:], 0.2)
        await asyncio.sleep(10)
        (evicted_id,) = list_down_nodes(cluster)
        version = cluster.placement.version
        await asyncio.sleep(30)
        assert evicted_id in ends and cluster.placement.version == version


@simulated
async def test_node_that_keeps_stopping_is_evicted():
    async with create_cluster(3) as cluster:
        client = await cluster.connect_client()
        cluster.nodes["store-2"].throttle_cpu(3, 3)
        samples = await write_repeatedly(cluster, client, 50)
        assert max(start for start, duration in samples if duration > 0.2) < 20
        assert "stopped answering 3 times" in cluster.placement.probations["store-2"].reason


@simulated
async def test_probation_doubles_and_ends_with_a_restart():
    async with create_cluster(3) as cluster:
        client, node = await cluster.connect_client(), cluster.nodes["store-2"]
        for factor in (1, 2, 4, None):
            node.disk_delay = 1
            await write_repeatedly(cluster, client, 6)
            assert list_down_nodes(cluster) == [node.id]
            node.end_slowness()
            if factor is None:
                node.crash()
                node.start()
            start_time = get_time()
            await wait_until(lambda: not list_down_nodes(cluster))
            assert 0 <= get_time() - start_time - (factor or 0) * MIN_PROBATION_DURATION < 4
            await cluster.wait_until_stable()
            assert node.store.get_degradation() == (None, "")


@simulated
async def test_probation_outlasts_its_controller():
    async with create_cluster(5) as cluster:
        node = next(n for n in cluster.nodes.values() if n is not cluster.get_controller())
        node.disk_delay = 1
        await write_repeatedly(cluster, await cluster.connect_client(), 8)
        version = cluster.placement.down_versions[node.id]
        cluster.get_controller().crash()
        await asyncio.sleep(30)
        assert cluster.placement.down_versions[node.id] == version and cluster.placement.is_clean


@pytest.mark.parametrize("fault", ["disk 0.2 s", "disk 2 s", "cpu", "links"])
@simulated
async def test_slowness_everywhere_evicts_nobody(fault):
    async with create_cluster(5) as cluster:
        client, version = await cluster.connect_client(), cluster.placement.version
        for node in cluster.nodes.values():
            FAULTS[fault][1](node)
        await write_repeatedly(cluster, client, 40)
        assert cluster.placement.version == version


@simulated
async def test_idle_nodes_with_equally_slow_disks_reveal_that_one_is_no_outlier():
    async with create_cluster(8) as cluster:
        await asyncio.sleep(5)
        version = cluster.placement.version
        for node in cluster.nodes.values():
            node.disk_delay = 10
        cluster.nodes["store-7"].storage.engine.set_metadata("only write", b"1")
        await asyncio.sleep(15)
        assert cluster.placement.version == version


@simulated
async def test_node_that_is_slow_through_its_own_work_stays():
    async with create_cluster(5) as cluster:
        client, version = await cluster.connect_client(), cluster.placement.version
        cluster.nodes["store-4"].throttle_cpu(0.5, 0.03, is_busy=True)
        await write_repeatedly(cluster, client, 20)
        assert cluster.placement.version == version


@pytest.mark.parametrize(("latency", "is_slow"), [(0.5, False), (2, True)])
def test_index_update_explains_a_moderate_disk_latency(latency, is_slow):
    reports = {"flushing": Latencies(latency, is_updating_index=True), "other": Latencies(0.002)}
    assert bool(find_slow_disks(reports, {node_id: node_id for node_id in reports}, ())) == is_slow


@pytest.mark.parametrize("update_share", [0.4, 1])
@simulated
async def test_repeated_index_updates_do_not_hide_a_slow_disk(monkeypatch, update_share):
    async with create_cluster(3) as cluster:
        client = await cluster.connect_client()
        monkeypatch.setattr(
            SimulatedStorage, "is_updating_index", property(lambda _: get_time() % 1 < update_share)
        )
        cluster.nodes["store-2"].disk_delay = 0.3
        samples = await write_repeatedly(cluster, client, 20)
        last_delay_time = max(start for start, duration in samples if duration > 0.2)
        assert last_delay_time < update_share * INDEX_UPDATE_CONFIRMATION_DURATION + 3
        assert list_down_nodes(cluster) == ["store-2"]


@simulated
async def test_long_index_update_evicts_nobody(monkeypatch):
    async with create_cluster(3) as cluster:
        client, node = await cluster.connect_client(), cluster.nodes["store-2"]
        version = cluster.placement.version
        monkeypatch.setattr(SimulatedStorage, "is_updating_index", property(lambda _: node.disk_delay == 0.3))
        for delay in (0.3, 0.001, 0.3, 0.001):
            node.disk_delay = delay
            await write_repeatedly(cluster, client, 4)
        assert cluster.placement.version == version


def limit_capacity(disk, growth_factor):
    capacity = RESERVED_BYTES + int(growth_factor * disk.get_used_bytes())
    disk.get_free_bytes = lambda: capacity - disk.get_used_bytes()


@pytest.mark.parametrize(("growth_factor", "expected_ids"), [(1.25, []), (2.5, ["store-2"])])
@simulated
async def test_eviction_fills_no_disk(growth_factor, expected_ids):
    async with create_cluster(3) as cluster:
        client = await cluster.connect_client()
        await client.put_blobs([create_blob(cluster.random, 20_000) for _ in range(300)])
        for node in cluster.nodes.values():
            limit_capacity(node.disk, growth_factor)
        cluster.nodes["store-2"].disk_delay = 0.2
        await write_repeatedly(cluster, client, 20)
        assert list(cluster.placement.probations) == ["store-2"] and list_down_nodes(cluster) == expected_ids


@simulated
async def test_few_nodes_are_evicted_at_a_time():
    async with create_cluster(8) as cluster:
        for node_id in ("store-1", "store-4", "store-7"):
            cluster.nodes[node_id].disk_delay = 1
        await write_repeatedly(cluster, await cluster.connect_client(), 15)
        assert len(cluster.placement.probations) == 3 and len(list_down_nodes(cluster)) == 2


@simulated
async def test_slow_node_stays_if_nothing_can_replace_it():
    async with create_cluster(2) as cluster:
        cluster.nodes["store-1"].disk_delay = 1
        await write_repeatedly(cluster, await cluster.connect_client(), 15)
        state, reason = cluster.nodes["store-1"].store.get_degradation()
        assert state is None and "still serves" in reason and not list_down_nodes(cluster)


@simulated
async def test_evicted_node_returns_at_once_if_it_has_the_last_copy(stalled_backfill):
    async with create_cluster(5) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        slow_node, partner = cluster.get_replicas(data.items[0][0])
        slow_node.disk_delay = 0.5
        await write_repeatedly(cluster, client, 8)
        assert list_down_nodes(cluster) == [slow_node.id]
        partner.crash()
        await data.verify()
        assert list_down_nodes(cluster) == [partner.id]


@simulated
async def test_evicted_node_returns_for_a_blob_whose_other_copy_is_corrupt():
    async with create_cluster(3) as cluster:
        client, blob = await cluster.connect_client(), create_blob(cluster.random)
        await client.put_blobs([blob])
        slow_node, partner = cluster.get_replicas(blob.digest)
        corrupt_blob(partner, blob)
        slow_node.disk_delay = 0.5
        await write_repeatedly(cluster, client, 30)
        assert list_down_nodes(cluster) == [slow_node.id] and cluster.placement.is_clean
        assert await client.get_blobs([blob.digest]) == [blob]


@simulated
async def test_evicted_node_is_the_controller_if_no_other_can_be():
    async with create_cluster(3) as cluster:
        node = cluster.nodes["store-2"]
        node.disk_delay = 1
        await write_repeatedly(cluster, await cluster.connect_client(), 8)
        cluster.network.partition_hosts([COORDINATOR_HOST], ["store-0", "store-1"])
        await wait_until(lambda: cluster.get_controller() is node)
