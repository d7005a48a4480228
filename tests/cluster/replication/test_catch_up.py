"""A returning node of a large store catches up by what it missed. All times are virtual."""

import asyncio
from unittest import mock

import pytest

from recell.cluster.replication import grace, planner
from recell.formats.errors import ClusterUnavailableError
from tests.cluster.replication.test_changed_disks import publish_after_replica_copy, restart_with_disk
from tests.cluster.replication.test_failover import StoredData
from tests.cluster.replication.test_interleavings import connect_replicas
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import simulated, wait_until
from tests.support.simulation.scenarios import (
    FIRST_ENTRY,
    KEY,
    expect_unavailable,
    hold_writes,
    read_local_entries,
    release_writes,
    send_publish,
)
from tests.support.simulation.store_workload import (
    check_replicas_equal,
    create_blob,
    simulate_large_store,
)

DEFAULT_GRACE_PERIOD = grace.MAX_GRACE_PERIOD
OUTAGES = {
    "pause": lambda node: node.process.pause(),
    "crash": lambda node: node.crash(),
    "eviction": lambda node: setattr(node, "disk_delay", 1.0),
}


@pytest.fixture(autouse=True)
def large_store():
    with simulate_large_store():
        yield


def sum_metric(cluster, name):
    return sum(node.store.get_metrics()[name] for node in cluster.nodes.values())


async def write_old_data(cluster, client):
    data = await StoredData(cluster, client).write()
    await wait_until(lambda: not sum_metric(cluster, "store_write_log_bytes"))
    return data


@pytest.mark.parametrize(("store_count", "replica_count"), [(3, 2), (5, 3)])
@pytest.mark.parametrize("outage", OUTAGES)
@simulated
async def test_only_missed_writes_are_examined_and_copied(outage, store_count, replica_count):
    async with SimulatedCluster(store_count=store_count, replica_count=replica_count) as cluster:
        client = await cluster.connect_client()
        data = await write_old_data(cluster, client)
        node, blob = cluster.get_replicas(KEY)[0], create_blob(cluster.random)
        while node not in cluster.get_replicas(blob.digest):
            blob = create_blob(cluster.random)
        await client.publish([(KEY[:-1] + b"\1", FIRST_ENTRY)])  # Removes the trimmed rows from the disks.
        OUTAGES[outage](node)
        while cluster.placement.members[node.id].is_up:
            node.storage.engine.set_metadata("probe", b"1")
            await asyncio.sleep(0.1)
        await client.publish([(KEY, FIRST_ENTRY)])
        await client.put_blobs([blob])
        await asyncio.sleep(30)
        assert not cluster.placement.is_clean
        await cluster.recover()
        assert sum_metric(cluster, "store_recovery_examined_names_total") <= 6
        assert 1 <= sum_metric(cluster, "store_recovered_records_total") <= 3
        assert sum_metric(cluster, "store_recovered_blobs_total") == 1
        check_replicas_equal(cluster)
        await data.verify()
        await wait_until(lambda: not sum_metric(cluster, "store_write_log_bytes"))


@simulated
async def test_rolling_restart_examines_nothing_old():
    async with SimulatedCluster(store_count=4) as cluster:
        data = await StoredData(cluster, await cluster.connect_client()).write()
        await asyncio.sleep(2)
        for node in cluster.nodes.values():
            await node.stop()
            await asyncio.sleep(5)
            await cluster.recover()
            assert sum_metric(cluster, "store_recovered_records_total") == 0
            assert sum_metric(cluster, "store_recovered_blobs_total") == 0
        await data.verify()


@simulated
async def test_substitute_receives_old_data_after_the_grace_period():
    async with SimulatedCluster() as cluster:
        data = await write_old_data(cluster, await cluster.connect_client())
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(grace, "MAX_GRACE_PERIOD", 20)
            cluster.nodes["store-1"].crash()
            await asyncio.sleep(19)
            assert sum_metric(cluster, "store_recovered_records_total") == 0
            await wait_until(lambda: cluster.placement.is_clean, timeout=5)
        check_replicas_equal(cluster)
        await data.verify()


@pytest.mark.parametrize("outage", OUTAGES)
@simulated
async def test_disks_that_fail_20_seconds_apart_lose_nothing(outage):
    with simulate_large_store(grace_period=DEFAULT_GRACE_PERIOD):
        async with SimulatedCluster(store_count=4) as cluster:
            client = await cluster.connect_client()
            data = await write_old_data(cluster, client)
            nodes = cluster.get_replicas(KEY)
            OUTAGES[outage](nodes[0])
            for _ in range(200):
                if outage == "eviction":
                    nodes[0].storage.engine.set_metadata("probe", b"1")
                await asyncio.sleep(0.1)
            for node in nodes:
                node.crash()
            await asyncio.sleep(5)
            for node in nodes:
                await client.change_member(node.id, "remove")
            await data.verify()


@simulated
async def test_return_of_a_node_stops_the_copying_to_its_substitute():
    with simulate_large_store(grace_period=DEFAULT_GRACE_PERIOD):
        async with SimulatedCluster(partition_count=64) as cluster:
            data = await write_old_data(cluster, await cluster.connect_client())
            node = cluster.nodes["store-1"]
            missed_count = sum(node in cluster.get_replicas(blob.digest) for blob in data.blobs)
            for other in cluster.nodes.values():
                other.disk_delay = 0.05
            node.process.pause()
            while not sum_metric(cluster, "store_recovered_blobs_total"):
                await asyncio.sleep(0.01)
            node.process.resume()
            await cluster.wait_until_stable()
            assert sum_metric(cluster, "store_recovered_blobs_total") < missed_count / 2
            check_replicas_equal(cluster)
            await data.verify()


@pytest.mark.parametrize("change", ["removal", "empty disk", "old disk"])
@simulated
async def test_lost_disk_is_refilled_without_a_grace_period(change):
    async with SimulatedCluster() as cluster:
        client, node = await cluster.connect_client(), cluster.nodes["store-1"]
        await asyncio.sleep(1)
        old_disk = node.copy_disk()
        data = await write_old_data(cluster, client)
        node.crash()
        await asyncio.sleep(5)
        if change == "removal":
            await client.change_member(node.id, "remove")
        else:
            restart_with_disk(node, old_disk if change == "old disk" else cluster.create_disk())
        await cluster.wait_until_stable()
        check_replicas_equal(cluster)
        await data.verify()


@pytest.mark.parametrize("change", ["removal", "empty disk", "drain"])
@simulated
async def test_losing_the_substitute_ends_the_grace_period(change):
    async with SimulatedCluster(store_count=4, partition_count=1) as cluster:
        client = await cluster.connect_client()
        cluster.get_replicas(KEY)[0].crash()
        data = await StoredData(cluster, client).write()  # The absent node has none of it.
        await asyncio.sleep(5)
        substitute, target = cluster.get_replicas(KEY)[1], cluster.get_partition(KEY).target
        # Leave the targets unchanged, as for most partitions of a large cluster.
        with mock.patch.object(planner, "assign_targets", return_value=[target]):
            if change == "empty disk":
                restart_with_disk(substitute, cluster.create_disk())
            elif change == "drain":
                await client.change_member(substitute.id, "drain")
            else:
                substitute.crash()
                await asyncio.sleep(5)
                await client.change_member(substitute.id, "remove")
            await wait_until(lambda: cluster.placement.is_clean, timeout=20)
        check_replicas_equal(cluster)
        await data.verify()


@simulated
async def test_second_absent_replica_of_three_ends_the_grace_period():
    async with SimulatedCluster(store_count=5, replica_count=3, partition_count=1) as cluster:
        data = await write_old_data(cluster, await cluster.connect_client())
        for node in cluster.get_replicas(KEY)[:2]:
            node.crash()
        await wait_until(lambda: len(cluster.placement.down_versions) == 2)
        await wait_until(lambda: cluster.placement.is_clean, timeout=20)
        check_replicas_equal(cluster)
        await data.verify()


@pytest.mark.parametrize("is_graceful", [False, True])
@simulated
async def test_partner_that_is_lost_during_the_grace_period_loses_nothing(is_graceful):
    async with SimulatedCluster(store_count=4, partition_count=1) as cluster:
        client = await cluster.connect_client()
        old_data = await write_old_data(cluster, client)
        absent, partner = cluster.get_replicas(KEY)
        if is_graceful:
            await absent.stop()
        absent.crash()
        new_data = await StoredData(cluster, client).write()
        assert cluster.placement.underreplicated_count == 1
        restart_with_disk(partner, cluster.create_disk())
        client.retry_timeout = 15
        await expect_unavailable(client.lookup([old_data.items[0][0]]))
        absent.start()
        await cluster.wait_until_stable()
        assert cluster.placement.underreplicated_count == 0
        check_replicas_equal(cluster)
        await old_data.verify()
        await new_data.verify()


@simulated
async def test_overflowing_log_falls_back_to_a_scan():
    with simulate_large_store(max_log_bytes=1000):
        async with SimulatedCluster(store_count=4) as cluster:
            client = await cluster.connect_client()
            node, partner = cluster.get_replicas(KEY)
            node.crash()
            data = await StoredData(cluster, client).write()
            assert partner.store.get_metrics()["store_write_log_bytes"] <= 1000
            substitute = cluster.get_replicas(KEY)[1]
            substitute.crash()  # Only the log of `partner` could say what is missing.
            await asyncio.sleep(5)
            await partner.stop()
            partner.start()
            node.start()
            await wait_until(lambda: cluster.get_partition(KEY).is_clean)
            await cluster.recover()
            check_replicas_equal(cluster)
            await data.verify()


@pytest.mark.parametrize("is_deletion", [False, True])
@simulated
async def test_write_that_reached_one_replica_is_found_after_a_power_loss(is_deletion):
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        if is_deletion:
            await client.publish([(KEY, FIRST_ENTRY)])
        await asyncio.sleep(2)
        hold_writes(primary, backup)
        if is_deletion:
            request = primary.process.spawn(primary.store.delete([KEY], []))
        else:
            request = send_publish(primary, FIRST_ENTRY)
        await asyncio.sleep(1.5)
        assert read_local_entries(primary) != read_local_entries(backup)
        for node in cluster.nodes.values():
            node.crash()
        await asyncio.gather(request, return_exceptions=True)
        release_writes(primary)
        await cluster.recover()
        check_replicas_equal(cluster)


@simulated
async def test_committed_deletion_stays_deleted():
    async with SimulatedCluster(partition_count=1) as cluster:
        client, primary, backup = await connect_replicas(cluster)
        await client.publish([(KEY, FIRST_ENTRY)])
        backup.crash()
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]
        substitute = cluster.get_replicas(KEY)[1]
        substitute.process.pause()  # It keeps its copy of the record.
        backup.start()
        await cluster.wait_until_stable()
        await primary.process.spawn(primary.store.delete([KEY], []))
        backup.crash()
        substitute.process.resume()
        await wait_until(lambda: substitute.id in cluster.get_partition(KEY).replicas)
        await cluster.recover()
        assert await client.lookup([KEY]) == [[]]


@simulated
async def test_blob_that_only_substitutes_confirmed_reaches_the_returning_nodes():
    async with SimulatedCluster(store_count=4, partition_count=1) as cluster:
        client, blob = await cluster.connect_client(), create_blob(cluster.random)
        absent, partner = cluster.get_replicas(KEY)
        absent.crash()
        await wait_until(lambda: absent.id not in cluster.get_partition(KEY).replicas)
        await client.change_member(partner.id, "drain")
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(grace.GracePeriod, "select_due_steps", lambda *_: [])
            await asyncio.sleep(1)
            for node in cluster.get_replicas(KEY):
                node.storage.engine.put_blobs([blob])  # As if it remained from an earlier assignment.
            assert await client.confirm_blobs([blob.digest]) == []
            await client.change_member(partner.id, "resume")
            absent.start()
            await wait_until(lambda: absent.id in cluster.get_partition(KEY).replicas)
        await cluster.wait_until_stable()
        assert await client.confirm_blobs([blob.digest]) == []


@simulated
async def test_corrupt_blob_is_repaired_before_the_partition_is_clean(monkeypatch):
    monkeypatch.setattr("recell.cluster.store_service.REPAIR_INTERVAL", 1e6)
    async with SimulatedCluster() as cluster:
        blob = (await write_old_data(cluster, await cluster.connect_client())).blobs[0]
        node = cluster.get_replicas(blob.digest)[1]
        engine = node.storage.engine
        engine.drop_corrupt_blobs(engine.locate_blobs([blob.digest])[1])
        await asyncio.sleep(1)
        restart_with_disk(node, node.disk)
        await cluster.wait_until_stable()
        assert node.storage.engine.get_blobs([blob.digest]) == [blob]


@simulated
async def test_blob_whose_repair_overlaps_the_return_of_its_node_is_copied(monkeypatch):
    monkeypatch.setattr("recell.cluster.store_service.REPAIR_INTERVAL", 1e6)
    async with SimulatedCluster(partition_count=1) as cluster:
        blob = (await write_old_data(cluster, await cluster.connect_client())).blobs[0]
        node = cluster.get_replicas(KEY)[1]
        engine = node.storage.engine
        engine.drop_corrupt_blobs(engine.locate_blobs([blob.digest])[1])
        node.process.pause()
        await wait_until(lambda: node not in cluster.get_replicas(KEY))
        absence_epoch = cluster.get_partition(KEY).epoch

        async def rejoin_before_the_response(*_):
            """The primary has repaired the blob on the replicas of the epoch without `node`."""
            await wait_until(lambda: node.store.placement.partitions[0].epoch > absence_epoch)

        monkeypatch.setattr(node.store.client, "route_items", rejoin_before_the_response)
        with mock.patch.object(grace.GracePeriod, "select_due_steps", return_value=[]):
            node.process.resume()
            await node.process.spawn(node.store.repair_blobs([blob.digest]))
        await cluster.wait_until_stable()
        assert engine.get_blobs([blob.digest]) == [blob]


@pytest.mark.parametrize(
    ("replica_index", "is_crash"),
    [
        (0, False),
        (1, False),
        pytest.param(
            0,
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=ClusterUnavailableError,
                reason="only the partner knows whether the disk is current",
            ),
        ),
    ],
)
@simulated
async def test_restarted_node_serves_although_its_partner_has_just_failed(replica_index, is_crash):
    async with SimulatedCluster(store_count=4) as cluster:
        client, (node, partner), _ = await publish_after_replica_copy(cluster, replica_index)
        client.retry_timeout = 15
        if is_crash:
            node.crash()
        else:
            await node.stop()
        partner.crash()
        node.start()
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@simulated
async def test_old_disk_after_a_graceful_stop_waits_for_its_partner():
    async with SimulatedCluster(store_count=4) as cluster:
        client, (node, partner), old_disk = await publish_after_replica_copy(cluster, 0)
        partner.crash()
        await node.stop()
        restart_with_disk(node, old_disk)
        client.retry_timeout = 15
        await expect_unavailable(client.lookup([KEY]))
        await cluster.recover()
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_nothing_commits_after_the_stop_mark(replica_index):
    async with SimulatedCluster() as cluster:
        _, *replicas = await connect_replicas(cluster)
        await replicas[replica_index].process.spawn(replicas[replica_index].store.drain())
        request = send_publish(replicas[0], FIRST_ENTRY)
        await asyncio.sleep(1)
        assert not request.done()
        request.cancel()
