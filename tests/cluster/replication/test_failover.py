"""Outages end without an operator. All times are virtual."""

import asyncio

import pytest

from recell.cluster.replication.heartbeats import NodeReplacedError
from recell.formats.entry import Entry
from recell.formats.errors import InvalidInputError, PermissionDeniedError, StorageFullError
from recell.rpc.credential import Identity
from tests.support.simulation.cluster import SimulatedCluster, SimulatedNode
from tests.support.simulation.coordinator import COORDINATOR_HOST
from tests.support.simulation.loop import get_time, simulated, wait_until
from tests.support.simulation.scenarios import FIRST_ENTRY, KEY, expect_unavailable
from tests.support.simulation.store_workload import check_replicas_equal, create_blob, create_key


def block_link_to_backup(node):
    placement = node.cluster.placement
    backups = placement.partitions[placement.select_primary_indexes(node.id)[0]].backups
    node.cluster.network.partition_hosts([node.id], backups)


FAULTS = {
    "kill": lambda node: node.crash(),
    "power loss": lambda node: node.crash(is_silent=True) or node.isolate(),
    "pause": lambda node: node.process.pause(),
    "isolation": lambda node: node.isolate(),
    "isolation from stores": lambda node: node.cluster.network.partition_hosts([node.id], node.cluster.nodes),
    "outbound loss": lambda node: node.cluster.network.partition_hosts(
        [node.id], node.cluster.nodes, one_way=True
    ),
    "inbound loss": lambda node: node.cluster.network.partition_hosts(
        node.cluster.nodes, [node.id], one_way=True
    ),
    "broken link": block_link_to_backup,
}


class StoredData:
    """Entries and blobs that cover every partition."""

    def __init__(self, cluster, client):
        self._client = client
        self.items = [(create_key(cluster.random), Entry(b"", b"%d" % index)) for index in range(100)]
        self.blobs = [create_blob(cluster.random) for _ in range(100)]

    async def write(self):
        await self._client.put_blobs(self.blobs)
        await self._client.publish(self.items)
        return self

    async def verify(self):
        assert await self._client.lookup([key for key, _ in self.items]) == [[e] for _, e in self.items]
        assert await self._client.get_blobs([blob.digest for blob in self.blobs]) == self.blobs


@pytest.mark.parametrize("store_count", [3, 8])
@pytest.mark.parametrize("is_controller", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
@simulated
async def test_every_partition_accepts_writes_within_five_seconds(fault, is_controller, store_count):
    async with SimulatedCluster(store_count=store_count, partition_count=2 * store_count) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        await asyncio.sleep(1)
        FAULTS[fault](
            next(n for n in cluster.nodes.values() if (n is cluster.get_controller()) == is_controller)
        )
        fault_time = get_time()
        await StoredData(cluster, client).write()
        await data.verify()
        assert get_time() - fault_time < 5

        await asyncio.sleep(10)
        settled_version = cluster.placement.version
        await asyncio.sleep(20)
        assert cluster.placement.version == settled_version and cluster.placement.is_clean
        await cluster.recover()
        assert all(partition.replicas == partition.target for partition in cluster.placement.partitions)
        await data.verify()


@simulated
async def test_requests_continue_without_the_coordinator():
    async with SimulatedCluster() as cluster:
        client, version = await cluster.connect_client(), cluster.placement.version
        cluster.network.partition_hosts([COORDINATOR_HOST], cluster.nodes)
        await asyncio.sleep(30)
        await (await StoredData(cluster, client).write()).verify()
        await cluster.recover()
        await asyncio.sleep(10)
        assert cluster.placement.version == version


@simulated
async def test_node_that_cannot_read_new_placements_gets_no_partitions():
    async with SimulatedCluster(store_count=4) as cluster:
        client = await cluster.connect_client()
        cluster.network.partition_hosts([COORDINATOR_HOST], ["store-1"])
        cluster.add_node().start()
        await wait_until(lambda: "store-4" in cluster.placement.members)
        await (await StoredData(cluster, client).write()).verify()


@simulated
async def test_node_with_a_stalled_disk_is_replaced():
    async with SimulatedCluster() as cluster:
        cluster.nodes["store-1"].disk_delay = 1e6
        await StoredData(cluster, await cluster.connect_client()).write()
        assert not cluster.placement.members["store-1"].is_up


@simulated
async def test_node_with_a_slow_disk_stays_out_until_the_disk_is_fast():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        cluster.nodes["store-1"].disk_delay = 22
        await StoredData(cluster, client).write()
        for _ in range(100):
            start_time = get_time()
            await StoredData(cluster, client).write()
            assert get_time() - start_time < 5
            await asyncio.sleep(1)
        cluster.nodes["store-1"].disk_delay = 0
        await wait_until(lambda: cluster.placement.members["store-1"].is_up)


@pytest.mark.parametrize("restarted_id", ["store-0", "store-1"])
@simulated
async def test_reads_continue_when_a_node_restarts_beside_a_full_disk(restarted_id):
    async with SimulatedCluster() as cluster:
        data = await StoredData(cluster, await cluster.connect_client()).write()
        cluster.nodes["store-1"].disk.free_bytes = 0
        cluster.nodes[restarted_id].crash()
        await asyncio.sleep(5)
        cluster.nodes[restarted_id].start()
        await asyncio.sleep(10)
        await data.verify()
        cluster.nodes["store-1"].disk.free_bytes = 1 << 40
        await cluster.wait_until_stable()
        await data.verify()


@pytest.mark.parametrize("restarted_ids", [["store-0"], ["store-0", "store-1", "store-2"]])
@simulated
async def test_reads_continue_after_an_immediate_restart_beside_a_full_disk(restarted_ids):
    async with SimulatedCluster() as cluster:
        data = await StoredData(cluster, await cluster.connect_client()).write()
        await asyncio.sleep(5)
        cluster.nodes["store-1"].disk.free_bytes = 0
        for node_id in restarted_ids:
            cluster.nodes[node_id].crash()
            cluster.nodes[node_id].start()
        await asyncio.sleep(10)
        await data.verify()


@simulated
async def test_reads_continue_when_one_of_two_nodes_restarts_beside_a_full_disk():
    async with SimulatedCluster(store_count=2) as cluster:
        data = await StoredData(cluster, client := await cluster.connect_client()).write()
        cluster.nodes["store-1"].disk.free_bytes = 0
        cluster.nodes["store-0"].crash()
        await asyncio.sleep(5)
        cluster.nodes["store-0"].start()
        await asyncio.sleep(10)
        await data.verify()
        assert await client.confirm_blobs([blob.digest for blob in data.blobs]) == []


@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_entry_that_a_full_disk_refused_is_not_revealed_after_a_restart(replica_index):
    async with SimulatedCluster(store_count=2, partition_count=1) as cluster:
        client = await cluster.connect_client()
        await client.publish([(KEY, FIRST_ENTRY)])
        nodes = cluster.get_replicas(KEY)
        nodes[replica_index].disk.get_free_bytes = lambda: 1 << 40  # The disk fills after the check.
        nodes[replica_index].disk.free_bytes = 0
        with pytest.raises(StorageFullError):
            await client.publish([(KEY, Entry(b"variant", b"refused"))])
        nodes[1 - replica_index].crash()
        nodes[1 - replica_index].start()
        await asyncio.sleep(10)
        with pytest.raises(StorageFullError):
            await client.lookup([KEY])


@pytest.mark.parametrize("store_count", [5, 12])
@simulated
async def test_controller_that_is_cut_off_from_a_replica_set_is_replaced(store_count):
    async with SimulatedCluster(store_count=store_count, partition_count=4 * store_count) as cluster:
        client, controller_id = await cluster.connect_client(), cluster.get_controller().id
        data = await StoredData(cluster, client).write()
        replica_sets = (partition.replicas for partition in cluster.placement.partitions)
        cluster.network.partition_hosts(
            [controller_id], next(item for item in replica_sets if controller_id not in item)
        )
        fault_time = get_time()
        await asyncio.sleep(3)
        await data.verify()
        assert get_time() - fault_time < 8
        await asyncio.sleep(20)
        settled_version = cluster.placement.version
        await asyncio.sleep(20)
        assert cluster.placement.version == settled_version and cluster.placement.is_clean


@simulated
async def test_last_live_node_serves_its_blobs_and_reports_no_absence():
    async with SimulatedCluster(store_count=2) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        cluster.nodes["store-0"].crash()
        assert await client.get_blobs([blob.digest for blob in data.blobs]) == data.blobs
        await expect_unavailable(client.get_blobs([bytes(32)]), client.lookup([data.items[0][0]]))


@simulated
async def test_nodes_are_added_and_drained_online():
    async with SimulatedCluster(store_count=2) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        with pytest.raises(InvalidInputError, match="add a store node first"):
            await client.change_member("store-0", "drain")
        for node_id in ("store-0", "store-1"):
            cluster.add_node().start()
            await cluster.wait_until_stable()
            await client.change_member(node_id, "drain")
            await data.verify()
            await cluster.wait_until_stable()
            node = cluster.nodes[node_id]
            await asyncio.sleep(1)
            assert not node.storage.engine.scan_records() and not node.storage.engine.scan_digests()
            node.crash()
            await client.change_member(node_id, "remove")
        await cluster.wait_until_stable()
        assert list(cluster.placement.members) == ["store-2", "store-3"]
        await data.verify()
        check_replicas_equal(cluster)


@simulated
async def test_removing_both_lost_replicas_makes_their_partitions_available():
    async with SimulatedCluster(store_count=4) as cluster:
        client = await cluster.connect_client()
        key, _ = (await StoredData(cluster, client).write()).items[0]
        replicas = cluster.get_replicas(key)
        with pytest.raises(InvalidInputError, match="is up"):
            await client.change_member(replicas[0].id, "remove")
        for node in replicas:
            node.crash()
        await expect_unavailable(client.lookup([key]))
        user = await cluster.connect_client(identity=Identity("alice", "user"))
        with pytest.raises(PermissionDeniedError):
            await user.change_member(replicas[0].id, "remove")
        for node in replicas:
            await client.change_member(node.id, "remove")
        assert await client.lookup([key]) == [[]]


@simulated
async def test_removed_host_does_not_evict_the_node_that_has_its_id():
    async with SimulatedCluster() as cluster:
        data = await StoredData(cluster, await cluster.connect_client()).write()
        await asyncio.sleep(5)
        (removed := cluster.nodes["store-1"]).crash()
        replacement = cluster.nodes["store-1"] = SimulatedNode(
            cluster, "store-1", "store-1", host="replacement"
        )
        await cluster.recover()
        expected = replacement.store.placement.members["store-1"]
        removed.start()
        await wait_until(lambda: cluster.service_failures)
        assert "is running at replacement:1" in str(cluster.service_failures.pop())
        removed.crash()
        assert cluster.nodes["store-0"].store.placement.members["store-1"] == expected
        await data.verify()


@simulated
async def test_process_exits_when_another_takes_its_node_id():
    async with SimulatedCluster() as cluster:
        data = await StoredData(cluster, await cluster.connect_client()).write()
        cluster.nodes["store-1"] = SimulatedNode(cluster, "store-1", "store-1", host="replacement")
        await cluster.recover()
        await wait_until(lambda: cluster.service_failures)
        assert isinstance(cluster.service_failures.pop(), NodeReplacedError)
        await data.verify()


@simulated
async def test_node_refuses_the_disk_of_another():
    async with SimulatedCluster() as cluster:
        node = cluster.add_node()
        node.disk = cluster.nodes["store-0"].copy_disk()
        with pytest.raises(InvalidInputError, match="belongs to node store-0"):
            node.start()


@pytest.mark.parametrize("are_nodes_running", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
@simulated
async def test_nodes_restore_the_placement_that_the_coordinator_lost(has_backup, are_nodes_running):
    async with SimulatedCluster(store_count=4) as cluster:
        client = await cluster.connect_client()
        backup = dict(cluster.coordinator_state.records) if has_backup else {}
        outdated_nodes = [cluster.nodes["store-0"], cluster.nodes["store-1"]]
        for node in outdated_nodes:
            await asyncio.sleep(1)
            node.crash()
            await cluster.wait_until_stable()
        data = await StoredData(cluster, client).write()
        if not are_nodes_running:
            for node in cluster.nodes.values():
                node.crash()
        cluster.coordinator_state.records = backup
        for node in outdated_nodes:
            node.start()
        await asyncio.sleep(20)
        await cluster.recover()
        await data.verify()
