"""Failures of shared caches, against the store client on a simulated cluster."""

import asyncio
import errno

import pytest
from msgspec.structs import replace

from recell.formats.entry import Entry
from recell.formats.errors import CorruptDataError, StorageFullError
from recell.storage.scrub import find_corrupt_blobs
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import simulated, wait_until
from tests.support.simulation.scenarios import (
    FIRST_ENTRY,
    KEY,
    SECOND_ENTRY,
    expect_unavailable,
    send_publish,
)
from tests.support.simulation.store_workload import check_replicas_equal, create_blob, create_key


def corrupt_blob(node, blob):
    for data in node.disk.packs.values():
        data[:] = data.replace(bytes(blob.data), bytes(len(blob.data)))


@pytest.mark.parametrize("seed", range(6))
@simulated
async def test_acknowledged_writes_survive_total_power_loss_and_one_lost_disk(seed):
    async with SimulatedCluster(seed) as cluster:
        client = await cluster.connect_client()
        for node in cluster.nodes.values():
            node.disk_delay = 0.3
        blobs = [create_blob(cluster.random) for _ in range(20)]
        keys = [create_key(cluster.random) for _ in range(20)]
        await asyncio.gather(
            client.put_blobs(blobs), client.publish([(key, Entry(b"", key)) for key in keys])
        )
        for node in cluster.nodes.values():
            node.crash(is_silent=True)
        cluster.nodes[f"store-{seed % 3}"].disk = cluster.create_disk()
        await cluster.recover()
        assert await client.lookup(keys) == [[Entry(b"", key)] for key in keys]
        assert await client.get_blobs([blob.digest for blob in blobs]) == blobs


@simulated
async def test_truncated_or_mislabelled_blob_is_refused():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        for size in (64, 1 << 20):
            blob = create_blob(cluster.random, size)
            for data in (blob.data[:-1], create_blob(cluster.random, size).data):
                with pytest.raises(CorruptDataError):
                    await client.put_blobs([replace(blob, data=data)])
            assert await client.get_blobs([blob.digest]) == [None]


@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_corrupt_copy_is_bypassed_and_repaired(replica_index):
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        blob = create_blob(cluster.random)
        await client.put_blobs([blob])
        damaged = cluster.get_replicas(blob.digest)[replica_index]
        corrupt_blob(damaged, blob)
        assert await client.get_blobs([blob.digest]) == [blob]
        await wait_until(lambda: damaged.storage.engine.get_blobs([blob.digest]) == [blob])
        assert not await client.confirm_blobs([blob.digest])


def add_bad_sector(node, blob):
    """Make reads of `blob` fail at its present location, until `del node.disk.read`."""
    location, read = node.storage.engine.scan_locations()[blob.digest], node.disk.read

    def read_or_fail(pack, extents):
        if pack == location.pack and any(0 <= location.offset - offset < size for offset, size in extents):
            raise OSError(errno.EIO, "Input/output error")
        return read(pack, extents)

    node.disk.read = read_or_fail


@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_unreadable_copy_is_bypassed_and_rewritten(replica_index):
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        blob = create_blob(cluster.random)
        await client.put_blobs([blob])
        damaged = cluster.get_replicas(blob.digest)[replica_index]
        add_bad_sector(damaged, blob)
        locations = damaged.storage.engine.scan_locations()
        assert await find_corrupt_blobs(damaged.storage, locations) == [blob.digest]
        assert await client.get_blobs([blob.digest]) == [blob]
        await wait_until(lambda: damaged.storage.engine.get_blobs([blob.digest]) == [blob])


@simulated
async def test_blob_without_a_readable_copy_is_no_miss_and_returns():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        blob = create_blob(cluster.random)
        await client.put_blobs([blob])
        for node in cluster.get_replicas(blob.digest):
            add_bad_sector(node, blob)
        client.retry_timeout = 5
        await expect_unavailable(client.get_blobs([blob.digest]))
        for node in cluster.get_replicas(blob.digest):
            del node.disk.read
        assert await client.get_blobs([blob.digest]) == [blob]


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_corrupt_copy_is_no_miss_while_the_other_replica_is_down(replica_index, is_removed):
    async with SimulatedCluster(store_count=4) as cluster:
        client = await cluster.connect_client()
        blob = create_blob(cluster.random)
        await client.put_blobs([blob])
        await asyncio.sleep(5)
        replicas = cluster.get_replicas(blob.digest)
        damaged, intact = replicas[replica_index], replicas[1 - replica_index]
        corrupt_blob(damaged, blob)
        intact.crash()
        client.retry_timeout = 5
        for _ in range(2):
            await asyncio.sleep(10)
            await expect_unavailable(client.get_blobs([blob.digest]), client.get_children([blob.digest]))
            damaged.crash()
            damaged.start()
        await asyncio.sleep(10)
        if is_removed:
            await client.change_member(intact.id, "remove")
        else:
            intact.start()
        await cluster.wait_until_stable()
        assert await client.get_blobs([blob.digest]) == [None if is_removed else blob]


@simulated
async def test_entry_that_only_the_primary_has_lost_is_no_miss():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        await client.publish([(KEY, FIRST_ENTRY)])
        cluster.get_replicas(KEY)[0].storage.engine.delete_records([KEY])
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]
        check_replicas_equal(cluster)


@simulated
async def test_blob_without_an_intact_copy_is_a_miss_until_it_is_stored_again():
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        blob = create_blob(cluster.random)
        await client.put_blobs([blob])
        for node in cluster.get_replicas(blob.digest):
            corrupt_blob(node, blob)
        assert await client.get_blobs([blob.digest]) == [None]
        assert await client.confirm_blobs([blob.digest]) == [blob.digest]
        await client.put_blobs([blob])
        assert await client.get_blobs([blob.digest]) == [blob]
        check_replicas_equal(cluster)


@pytest.mark.parametrize("free_bytes", [0, 1 << 20])
@pytest.mark.parametrize("replica_index", [0, 1])
@simulated
async def test_full_disk_refuses_writes_and_loses_nothing(replica_index, free_bytes):
    async with SimulatedCluster(partition_count=1) as cluster:
        client = await cluster.connect_client()
        await client.publish([(KEY, FIRST_ENTRY)])
        disk = cluster.get_replicas(KEY)[replica_index].disk
        disk.free_bytes = free_bytes
        blobs = [create_blob(cluster.random) for _ in range(2)]
        with pytest.raises(StorageFullError):
            for blob in blobs:
                await client.put_blobs([blob])
        assert await client.lookup([KEY]) == [[FIRST_ENTRY]]
        disk.free_bytes = 1 << 40
        await client.put_blobs(blobs)
        for node in cluster.nodes.values():
            node.crash()
        await cluster.recover()
        assert await client.get_blobs([blob.digest for blob in blobs]) == blobs


@simulated
async def test_only_one_side_of_a_partition_commits():
    async with SimulatedCluster(store_count=4) as cluster:
        client = await cluster.connect_client()
        primary, backup = cluster.get_replicas(KEY)
        others = [node.id for node in cluster.nodes.values() if node not in (primary, backup)]
        cluster.network.partition_hosts([primary.id, others[0]], [backup.id, others[1]])
        requests = []
        for _ in range(40):
            requests.append(
                asyncio.gather(
                    send_publish(primary, FIRST_ENTRY),
                    send_publish(backup, SECOND_ENTRY),
                    return_exceptions=True,
                )
            )
            await asyncio.sleep(0.5)
        await cluster.recover()
        results = [
            result for pair in await asyncio.gather(*requests) for result in pair if isinstance(result, list)
        ]
        assert results and results.count(await client.lookup([KEY])) == len(results)


@simulated
async def test_two_nodes_on_one_machine_never_count_as_two_copies():
    cluster = SimulatedCluster()
    node = cluster.nodes["store-1"]
    node.config = replace(node.config, machine="store-0")
    async with cluster:
        client = await cluster.connect_client()
        cluster.nodes["store-2"].crash()
        await expect_unavailable(client.publish([(KEY, FIRST_ENTRY)]))
