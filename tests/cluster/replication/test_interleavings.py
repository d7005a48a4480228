"""Known ways in which a primary-backup register reveals two values or loses one."""

import asyncio

import pytest

from recell.cluster import store_messages
from recell.cluster.replication import replicator
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import simulated, wait_until
from tests.support.simulation.scenarios import (
    FIRST_ENTRY,
    KEY,
    SECOND_ENTRY,
    expect_unavailable,
    hold_writes,
    read_local_entries,
    release_writes,
    send_lookup,
    send_publish,
    send_request,
)
from tests.support.simulation.store_workload import check_replicas_equal, create_blob


async def connect_replicas(cluster):
    """Return a client, then the replicas of KEY, with the connections between them open."""
    client = await cluster.connect_client()
    assert await client.lookup([KEY]) == [[]]
    return client, *cluster.get_replicas(KEY)


@simulated
async def test_entry_on_the_primary_alone_is_hidden_from_readers_and_losing_writers():
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        hold_writes(primary, backup)
        requests = [send_publish(primary, FIRST_ENTRY)]
        await wait_until(lambda: read_local_entries(primary))
        requests += [send_lookup(primary), send_publish(primary, SECOND_ENTRY)]
        await asyncio.sleep(1)
        primary.crash()
        await expect_unavailable(*requests)
        assert await client.publish([(KEY, SECOND_ENTRY)]) == [[SECOND_ENTRY]]


@simulated
async def test_delayed_write_of_a_former_primary_changes_no_answer():
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        hold_writes(primary, backup)
        request = send_publish(primary, FIRST_ENTRY)
        await wait_until(lambda: read_local_entries(primary))
        primary.process.pause()
        await wait_until(lambda: not cluster.placement.members[primary.id].is_up)
        assert await client.publish([(KEY, SECOND_ENTRY)]) == [[SECOND_ENTRY]]
        release_writes(primary)
        await asyncio.sleep(1)
        assert await client.lookup([KEY]) == [[SECOND_ENTRY]]
        primary.process.resume()
        await expect_unavailable(request)


@simulated
async def test_promoted_backup_replicates_an_entry_of_unknown_status_before_revealing_it(
    stalled_backfill, monkeypatch
):
    # Only a large batch reaches the backup before the primary's disk.
    monkeypatch.setattr(replicator, "MAX_MARKED_BATCH_BYTES", 0)
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        primary.disk_delay = 1e6
        request = send_publish(primary, FIRST_ENTRY)
        await wait_until(lambda: read_local_entries(backup))
        unwritten_disk = primary.copy_disk()
        primary.crash()
        await expect_unavailable(request)
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]

        backup.crash()
        primary.disk, primary.disk_delay = unwritten_disk, 0.001
        primary.start()
        assert read_local_entries(primary) == []
        assert await client.publish([(KEY, SECOND_ENTRY)]) == [[FIRST_ENTRY]]


@simulated
async def test_deposed_primary_cannot_complete_a_write():
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        primary.isolate()
        request = send_publish(primary, FIRST_ENTRY)
        await wait_until(lambda: cluster.get_partition(KEY).primary == backup.id)
        assert await client.publish([(KEY, SECOND_ENTRY)]) == [[SECOND_ENTRY]]
        cluster.network.blocked_links -= {(primary.id, backup.id), (backup.id, primary.id)}
        await expect_unavailable(request)
        assert await client.lookup([KEY]) == [[SECOND_ENTRY]]


@pytest.mark.parametrize("is_backfill_stalled", [False, True])
@simulated
async def test_unacknowledged_entry_of_a_returning_primary_loses(request, is_backfill_stalled):
    if is_backfill_stalled:
        request.getfixturevalue("stalled_backfill")
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        hold_writes(primary, backup)
        publication = send_publish(primary, FIRST_ENTRY)
        await asyncio.sleep(1)
        primary.crash()
        await expect_unavailable(publication)
        assert await client.publish([(KEY, SECOND_ENTRY)]) == [[SECOND_ENTRY]]
        await asyncio.sleep(5)

        primary.start()
        assert read_local_entries(primary) == [FIRST_ENTRY]
        await wait_until(lambda: primary.store.is_primary(KEY))
        assert await send_lookup(primary) == [[SECOND_ENTRY]]


@simulated
async def test_uncommitted_newer_version_never_displaces_an_entry_revealed_later(stalled_backfill):
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        await client.publish([(KEY, FIRST_ENTRY)])
        hold_writes(primary, backup)
        swap = store_messages.SwapRequest(0, [(KEY, FIRST_ENTRY, SECOND_ENTRY)])
        request = send_request(primary, store_messages.SWAP, swap)
        await asyncio.sleep(1)
        primary.crash()
        await expect_unavailable(request)
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]

        primary.start()
        await wait_until(lambda: primary.store.is_primary(KEY))
        assert await send_lookup(primary) == [[FIRST_ENTRY]]


@simulated
async def test_three_replicas_need_three_acknowledgements():
    async with SimulatedCluster(store_count=5, replica_count=3) as cluster:
        client, primary, second, third = await connect_replicas(cluster)
        hold_writes(primary, third)
        request = send_publish(primary, FIRST_ENTRY)
        await asyncio.sleep(1)
        assert read_local_entries(second) and not request.done()
        release_writes(primary)
        await request
        primary.crash()
        second.crash()
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@simulated
async def test_deposed_primary_reports_no_absence():
    async with SimulatedCluster(partition_count=1) as cluster:
        client, primary, backup = await connect_replicas(cluster)
        blob = create_blob(cluster.random)
        primary.isolate()
        await wait_until(lambda: client.get_primary(KEY) == backup.config.address)
        await client.publish([(KEY, FIRST_ENTRY)])
        await client.put_blobs([blob])
        assert primary.store.is_primary(KEY)
        await expect_unavailable(
            send_lookup(primary),
            send_request(primary, store_messages.GET_BLOBS, [blob.digest]),
            send_request(
                primary, store_messages.CONFIRM_BLOBS, store_messages.NamesRequest(0, [blob.digest])
            ),
        )


@simulated
async def test_deposed_primary_does_not_return_a_replaced_entry():
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        await client.publish([(KEY, FIRST_ENTRY)])
        primary.isolate()
        await wait_until(lambda: client.get_primary(KEY) == backup.config.address)
        assert await client.replace([(KEY, FIRST_ENTRY, SECOND_ENTRY)]) == [[SECOND_ENTRY]]
        await expect_unavailable(send_lookup(primary))


@pytest.mark.parametrize("disk_state", ["empty", "old", "corrupt"])
@simulated
async def test_node_that_lost_data_waits_for_the_other_replica(disk_state):
    async with SimulatedCluster(store_count=4) as cluster:
        client, primary, backup = await connect_replicas(cluster)
        old_disk = primary.copy_disk()
        await client.publish([(KEY, FIRST_ENTRY)])
        await asyncio.sleep(1)
        primary.crash()
        backup.crash()
        if disk_state == "corrupt":
            for data in primary.disk.packs.values():
                data[:] = data.replace(FIRST_ENTRY.result, bytes(len(FIRST_ENTRY.result)))
        else:
            primary.disk = old_disk if disk_state == "old" else cluster.create_disk()
        primary.start()
        assert read_local_entries(primary) == []
        await expect_unavailable(client.lookup([KEY]), client.publish([(KEY, SECOND_ENTRY)]))

        await cluster.recover()
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]
        check_replicas_equal(cluster)


@simulated
async def test_delayed_recovery_report_does_not_admit_an_emptied_disk():
    async with SimulatedCluster(store_count=4, partition_count=1) as cluster:
        client, primary, backup = await connect_replicas(cluster)
        while cluster.get_controller() in (primary, backup, None):
            await asyncio.sleep(1)
            if controller := cluster.get_controller():
                controller.process.pause()
                await asyncio.sleep(5)
            await cluster.recover()
        await client.publish([(KEY, FIRST_ENTRY)])
        primary.crash()
        backfill = backup.store._backfill
        cluster.network.is_held = lambda sender, method, body: (
            method == b"controller.heartbeat" and sender.host == backup.id and bool(backfill.recovered_epochs)
        )
        await wait_until(lambda: backfill.recovered_epochs)
        reported_epoch, recruit = backfill.recovered_epochs[0], cluster.get_replicas(KEY)[1]
        recruit.crash()
        recruit.disk, recruit.disk_delay = cluster.create_disk(), 0.5
        recruit.start()
        await wait_until(lambda: cluster.get_partition(KEY).epoch > reported_epoch)
        release_writes(backup)
        await wait_until(lambda: cluster.placement.is_clean)
        check_replicas_equal(cluster)


@simulated
async def test_delayed_copy_of_a_write_does_not_undo_a_deletion():
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        hold_writes(primary, backup)
        request = send_publish(primary, FIRST_ENTRY)
        await asyncio.sleep(0.1)
        for connection in list(cluster.network.connections):
            if (connection.host, connection.remote.host) == (primary.id, backup.id):
                connection.close()
        assert await request == [[FIRST_ENTRY]]
        await primary.process.spawn(primary.store.delete([KEY], []))
        release_writes(primary)
        await asyncio.sleep(1)
        primary.crash()
        assert await client.lookup([KEY]) == [[]]


@simulated
async def test_returning_node_does_not_resurrect_a_deleted_entry():
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        await client.publish([(KEY, FIRST_ENTRY)])
        backup.crash()
        await cluster.wait_until_stable()
        await primary.process.spawn(primary.store.delete([KEY], []))
        await cluster.recover()
        assert await client.lookup([KEY]) == [[]]


@simulated
async def test_deletion_is_refused_during_recovery(stalled_backfill):
    async with SimulatedCluster() as cluster:
        client, primary, backup = await connect_replicas(cluster)
        backup.crash()
        await client.publish([(KEY, FIRST_ENTRY)])
        await expect_unavailable(primary.store.delete([KEY], []))
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]


@simulated
async def test_last_replica_recruits_a_backup_before_it_acknowledges():
    async with SimulatedCluster(store_count=2) as cluster:
        client, _, backup = await connect_replicas(cluster)
        backup.crash()
        publication = asyncio.create_task(client.publish([(KEY, FIRST_ENTRY)]))
        await asyncio.sleep(30)
        assert not publication.done()
        recruit = cluster.add_node()
        recruit.start()
        assert await publication == [[FIRST_ENTRY]]
        recruit.crash()
        recruit.start()
        assert read_local_entries(recruit) == [FIRST_ENTRY]


@simulated
async def test_incomplete_holders_together_rebuild_a_partition(stalled_backfill):
    async with SimulatedCluster(partition_count=1) as cluster:
        client, primary, backup = await connect_replicas(cluster)
        later_key = KEY[:-1] + b"\1"
        blobs = [create_blob(cluster.random) for _ in range(2)]
        await client.publish([(KEY, FIRST_ENTRY)])
        await client.put_blobs(blobs[:1])
        primary.crash()
        await client.publish([(later_key, SECOND_ENTRY)])
        await client.put_blobs(blobs[1:])
        backup.crash()  # The only complete replica never returns.
        primary.start()
        assert await client.lookup([KEY, later_key]) == [[FIRST_ENTRY], [SECOND_ENTRY]]
        assert await client.get_blobs([blob.digest for blob in blobs]) == blobs
