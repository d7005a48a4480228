"""Empty and outdated disks and placement maps never displace intact ones."""

import asyncio
import contextlib
from unittest import mock

import pytest

from recell.cluster.gc.roots import begin_cycle, read_roots
from recell.cluster.replication.tracker import PLACEMENT_KEY
from recell.formats.errors import ClusterUnavailableError, InvalidInputError
from recell.server.coordinator_backup import restore_records
from tests.cluster.replication.test_failover import StoredData
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.coordinator import COORDINATOR_HOST, SimulatedCoordinator
from tests.support.simulation.loop import simulated, wait_until
from tests.support.simulation.scenarios import FIRST_ENTRY, KEY, expect_unavailable
from tests.support.simulation.store_workload import create_key


def restart_with_disk(node, disk):
    node.crash()
    previous_disk, node.disk = node.disk, disk
    node.start()
    return previous_disk


async def publish_after_disk_copy(cluster, client):
    """Return a key, its replicas (never the controller), and a disk of the first that lacks the key."""
    await asyncio.sleep(5)
    while cluster.get_controller() in cluster.get_replicas(key := create_key(cluster.random)):
        pass
    outdated, partner = cluster.get_replicas(key)
    old_disk = outdated.copy_disk()
    await client.publish([(key, FIRST_ENTRY)])
    return key, outdated, partner, old_disk


@pytest.mark.parametrize("remounted_indexes", [[0], [1], [0, 1]])
@simulated
async def test_either_remounted_disk_of_a_replica_set_has_its_data(remounted_indexes):
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        key = data.items[0][0]
        nodes = cluster.get_replicas(key)
        disks = [restart_with_disk(node, cluster.create_disk()) for node in nodes]
        await expect_unavailable(client.lookup([key]))
        for index in remounted_indexes:
            restart_with_disk(nodes[index], disks[index])
            await cluster.wait_until_stable()
        await data.verify()


@simulated
async def test_removal_gives_up_a_replica_set_whose_disks_are_all_empty():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        await client.publish([(KEY, FIRST_ENTRY)])
        nodes = cluster.get_replicas(KEY)
        for node in nodes:
            restart_with_disk(node, cluster.create_disk())
        await expect_unavailable(client.lookup([KEY]))
        for node in nodes:
            node.crash()
            await client.change_member(node.id, "remove")
        await cluster.recover()
        assert await client.lookup([KEY]) == [[]]


@pytest.mark.parametrize("store_count", [3, 8])
@simulated
async def test_disk_copy_from_a_coordinator_outage_is_recognized(store_count):
    async with SimulatedCluster(store_count=store_count, partition_count=16) as cluster:
        client = await cluster.connect_client()
        outdated, absent = cluster.get_replicas(KEY)
        await asyncio.sleep(5)
        cluster.network.partition_hosts([COORDINATOR_HOST], cluster.nodes)
        old_disk = outdated.copy_disk()
        await asyncio.sleep(10)
        await client.publish([(KEY, FIRST_ENTRY)])
        await asyncio.sleep(1)
        for node in cluster.nodes.values():
            node.crash()
        cluster.network.heal_links()
        restart_with_disk(outdated, old_disk)
        await asyncio.sleep(20)
        for node in cluster.nodes.values():
            if node is not absent:
                node.start()
        await expect_unavailable(client.lookup([KEY]))
        await cluster.recover()
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@pytest.mark.parametrize("store_count", [3, 8])
@pytest.mark.parametrize("is_power_loss", [False, True])
@pytest.mark.parametrize("delay", [0, 5])
@simulated
async def test_disk_copy_from_before_the_last_write_is_recognized(delay, is_power_loss, store_count):
    async with SimulatedCluster(store_count=store_count, partition_count=16) as cluster:
        client = await cluster.connect_client()
        key, outdated, absent, old_disk = await publish_after_disk_copy(cluster, client)
        await asyncio.sleep(delay)
        for node in cluster.nodes.values() if is_power_loss else (outdated, absent):
            node.crash()
        restart_with_disk(outdated, old_disk)
        for node in cluster.nodes.values():
            if node is not absent:
                node.start()
        await expect_unavailable(client.lookup([key]))
        await cluster.recover()
        assert await client.lookup([key]) == [[FIRST_ENTRY]]


@pytest.mark.parametrize("dead_index", range(8))
@simulated
async def test_old_disk_does_not_serve_while_its_partner_waits_for_a_dead_node(dead_index):
    async with SimulatedCluster(store_count=8, partition_count=16) as cluster:
        client = await cluster.connect_client()
        key, outdated, _, old_disk = await publish_after_disk_copy(cluster, client)
        for node in cluster.nodes.values():
            node.crash()
        outdated.disk = old_disk
        for node in cluster.nodes.values():
            if node.id != f"store-{dead_index}":
                node.start()
        with contextlib.suppress(ClusterUnavailableError):
            assert await client.lookup([key]) == [[FIRST_ENTRY]]


@simulated
async def test_old_disk_does_not_serve_if_its_partner_fails_before_the_recovery_ends(stalled_backfill):
    async with SimulatedCluster(partition_count=16) as cluster:
        client = await cluster.connect_client()
        key, outdated, partner, old_disk = await publish_after_disk_copy(cluster, client)
        restart_with_disk(outdated, old_disk)
        await wait_until(lambda: outdated.store.get_metrics()["ready"])
        partner.crash()
        with contextlib.suppress(ClusterUnavailableError):
            assert await client.lookup([key]) == [[FIRST_ENTRY]]


@simulated
async def test_old_disk_does_not_replace_a_slow_partner(stalled_backfill, monkeypatch):
    async with SimulatedCluster(partition_count=16) as cluster:
        client = await cluster.connect_client()
        key, outdated, partner, old_disk = await publish_after_disk_copy(cluster, client)
        outdated.crash()
        partner.disk_delay = 2
        await wait_until(lambda: partner.id in cluster.placement.probations)
        restart_with_disk(outdated, old_disk)
        await wait_until(lambda: cluster.placement.members[outdated.id].is_up)
        monkeypatch.undo()  # Resumes the backfill.
        await wait_until(lambda: cluster.placement.is_clean, timeout=120)
        await cluster.recover()
        assert await client.lookup([key]) == [[FIRST_ENTRY]]


async def publish_after_replica_copy(cluster, replica_index):
    """Return a client, the replicas of KEY with the copied one first, and its disk from before the entry."""
    client = await cluster.connect_client()
    await asyncio.sleep(5)
    replicas = cluster.get_replicas(KEY)
    replicas.insert(0, replicas.pop(replica_index))
    old_disk = replicas[0].copy_disk()
    await client.publish([(KEY, FIRST_ENTRY)])
    return client, replicas, old_disk


async def check_entry_survives(cluster, client, monkeypatch):
    with contextlib.suppress(ClusterUnavailableError):
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]
    monkeypatch.undo()  # Resumes the backfill.
    await cluster.recover()
    assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@pytest.mark.parametrize(("replica_count", "replica_index"), [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2)])
@simulated
async def test_each_replica_recognizes_a_copy_that_lacks_the_last_write(
    stalled_backfill, monkeypatch, replica_count, replica_index
):
    async with SimulatedCluster(store_count=2 * replica_count, replica_count=replica_count) as cluster:
        client, (outdated, *others, partner), old_disk = await publish_after_replica_copy(
            cluster, replica_index
        )
        for node in others:
            node.crash()
        restart_with_disk(outdated, old_disk)
        await wait_until(lambda: outdated.store.get_metrics()["ready"])
        partner.crash()
        await check_entry_survives(cluster, client, monkeypatch)


@pytest.mark.parametrize("replica_index", [0, 1])
@pytest.mark.parametrize("does_partner_return", [False, True])
@simulated
async def test_partner_that_outlived_a_node_leaves_its_mark_behind(
    stalled_backfill, monkeypatch, replica_index, does_partner_return
):
    """The other nodes keep the mark in memory, and the partner on its disk."""
    async with SimulatedCluster() as cluster:
        client, (outdated, partner), old_disk = await publish_after_replica_copy(cluster, replica_index)
        outdated.crash()
        await asyncio.sleep(10)
        for node in cluster.nodes.values() if does_partner_return else [partner]:
            node.crash()
        for _ in range(3):  # The writes of a node that has not joined must not raise its mark.
            restart_with_disk(outdated, old_disk)
            await asyncio.sleep(0.1)
        if does_partner_return:
            for node in cluster.nodes.values():
                node.start()
            await wait_until(lambda: outdated.store.get_metrics()["ready"])
            partner.crash()
        await check_entry_survives(cluster, client, monkeypatch)


@pytest.mark.parametrize("seed", range(4))
@simulated
async def test_crash_during_writes_is_no_old_copy(caplog, seed):
    async with SimulatedCluster(seed) as cluster:
        client = await cluster.connect_client()

        async def publish_entries():
            for _ in range(100):
                await client.publish([(create_key(cluster.random), FIRST_ENTRY)])

        for node in cluster.nodes.values():
            writers = asyncio.gather(*(publish_entries() for _ in range(3)))
            await asyncio.sleep(0.1)
            restart_with_disk(node, node.disk)
            await writers
        await cluster.wait_until_stable()
        assert "outdated disk" not in caplog.text


@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_copy_from_just_before_a_power_loss_waits_for_its_partner(
    stalled_backfill, monkeypatch, replica_index
):
    async with SimulatedCluster() as cluster:
        client, (outdated, partner), old_disk = await publish_after_replica_copy(cluster, replica_index)
        for node in cluster.nodes.values():
            node.crash()
        outdated.disk = old_disk
        for node in cluster.nodes.values():
            node.start()
        await wait_until(lambda: outdated.store.get_metrics()["ready"])
        partner.crash()
        await check_entry_survives(cluster, client, monkeypatch)


@simulated
async def test_copy_in_a_cluster_of_two_does_not_fill_a_new_node(monkeypatch):
    async with SimulatedCluster(store_count=2) as cluster:
        client, (outdated, partner), old_disk = await publish_after_replica_copy(cluster, 0)
        partner.crash()
        restart_with_disk(outdated, old_disk)
        await asyncio.sleep(10)
        cluster.add_node().start()
        await check_entry_survives(cluster, client, monkeypatch)


@pytest.mark.parametrize("store_count", [3, 8])
@simulated
async def test_removal_of_a_dead_node_ends_the_wait_after_a_power_loss(store_count):
    async with SimulatedCluster(store_count=store_count, partition_count=16) as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        for node in cluster.nodes.values():
            node.crash(is_silent=True)
        for node in list(cluster.nodes.values())[1:]:
            node.start()
        await expect_unavailable(data.verify())
        assert "drain NODE --force" in cluster.nodes["store-1"].store.get_degradation()[1]
        await client.change_member("store-0", "remove")
        await cluster.wait_until_stable()
        assert cluster.nodes["store-1"].store.get_degradation() == (None, "")
        await data.verify()


@simulated
async def test_node_that_outlived_its_partner_restarts_without_it(stalled_backfill):
    async with SimulatedCluster() as cluster:
        data = await StoredData(cluster, await cluster.connect_client()).write()
        cluster.nodes["store-0"].crash()
        await asyncio.sleep(10)
        assert not cluster.placement.is_clean
        cluster.nodes["store-1"].crash()
        cluster.nodes["store-1"].start()
        await data.verify()


@simulated
async def test_idle_nodes_write_nothing():
    async with SimulatedCluster() as cluster:
        engines = [node.storage.engine for node in cluster.nodes.values()]
        await asyncio.sleep(10)
        positions = [engine.write_position for engine in engines]
        await asyncio.sleep(10)
        assert [engine.write_position for engine in engines] == positions


async def lose_and_restore_coordinator(cluster, has_placement):
    records = {"cluster/instance": b"instance"}
    if has_placement:  # Backups of 0.1.0 and 0.2.0 have none.
        records[PLACEMENT_KEY] = cluster.coordinator_state.records[PLACEMENT_KEY].value
    for node in cluster.nodes.values():
        node.crash()
    await asyncio.sleep(1)
    cluster.coordinator_state.records = {}
    coordinator = SimulatedCoordinator(cluster.coordinator_state, cluster.network, "admin")
    await restore_records(coordinator, cluster.config, records)


@pytest.mark.parametrize("has_placement", [False, True])
@simulated
async def test_empty_nodes_wait_for_the_others_after_a_restore(has_placement):
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        await lose_and_restore_coordinator(cluster, has_placement)
        restart_with_disk(cluster.nodes["store-0"], cluster.create_disk())
        cluster.add_node().start()
        await expect_unavailable(client.publish([(KEY, FIRST_ENTRY)]))
        await cluster.recover()
        await data.verify()


@pytest.mark.parametrize("has_placement", [False, True])
@simulated
async def test_restore_continues_without_a_node_only_after_its_removal(has_placement):
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        data = await StoredData(cluster, client).write()
        await lose_and_restore_coordinator(cluster, has_placement)
        cluster.nodes["store-1"].start()
        cluster.nodes["store-2"].start()
        await expect_unavailable(client.lookup([KEY]))
        await client.change_member("store-0", "remove")
        await cluster.wait_until_stable()
        await data.verify()


@simulated
async def test_delayed_removal_spares_a_later_node_with_the_same_id():
    async with SimulatedCluster() as cluster:
        client, node = await cluster.connect_client(), cluster.nodes["store-2"]
        node.crash()
        await cluster.wait_until_stable()
        with mock.patch.object(client, "call_any", wraps=client.call_any) as call_any:
            await client.change_member(node.id, "remove")
        restart_with_disk(node, cluster.create_disk())
        await cluster.wait_until_stable()
        node.crash()
        await cluster.wait_until_stable()
        with pytest.raises(InvalidInputError, match="was replaced"):
            await client.call_any(*call_any.call_args.args)
        assert node.id in cluster.placement.members


@simulated
async def test_restore_does_not_lower_the_gc_epoch():
    async with SimulatedCluster() as cluster:
        node = cluster.nodes["store-0"]
        lost_epoch = (await begin_cycle(node.coordinator)).state.epoch
        await lose_and_restore_coordinator(cluster, has_placement=True)
        await cluster.recover()
        assert (await read_roots(node.coordinator)).state.epoch >= lost_epoch
