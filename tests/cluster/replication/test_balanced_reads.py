"""Reads that go to a backup while the primary is busy."""

import asyncio

import pytest

from recell.storage.node_storage import MIN_THREADED_BLOB_SIZE
from tests.cluster.replication.test_store_faults import corrupt_blob
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import get_time, simulated, wait_until
from tests.support.simulation.store_workload import create_blob


async def start_slow_read(cluster):
    """Return a client, a stored blob, and a read of that blob which waits for the primary's disk."""
    client = await cluster.connect_client()
    blob = create_blob(cluster.random, MIN_THREADED_BLOB_SIZE)
    await client.put_blobs([blob])
    cluster.get_replicas(blob.digest)[0].disk_delay = 5.0
    slow_read = asyncio.create_task(client.get_blobs([blob.digest]))
    await asyncio.sleep(0.01)
    return client, blob, slow_read


@simulated
async def test_backup_answers_while_the_primary_is_busy():
    async with SimulatedCluster() as cluster:
        client, blob, slow_read = await start_slow_read(cluster)
        assert await client.get_blobs([blob.digest]) == [blob]
        assert not slow_read.done()
        assert await slow_read == [blob]


def delete_blob(node, blob):
    node.storage.engine.delete_blobs([blob.digest])


@pytest.mark.parametrize(
    ("store_count", "damage_blob"), [(2, delete_blob), (3, corrupt_blob), (3, delete_blob)]
)
@simulated
async def test_blob_that_the_backup_lacks_is_read_from_the_primary(store_count, damage_blob):
    async with SimulatedCluster(store_count=store_count) as cluster:
        client, blob, slow_read = await start_slow_read(cluster)
        damage_blob(cluster.get_replicas(blob.digest)[1], blob)
        assert await client.get_blobs([blob.digest]) == await slow_read == [blob]


@pytest.mark.parametrize("is_silent", [False, True])
@simulated
async def test_miss_asks_an_evicted_node_only_while_it_runs(is_silent):
    async with SimulatedCluster() as cluster:
        client, blob, slow_read = await start_slow_read(cluster)
        evicted, partner = cluster.get_replicas(blob.digest)
        delete_blob(partner, blob)
        await wait_until(lambda: evicted.id in cluster.placement.down_versions and cluster.placement.is_clean)
        assert await client.get_blobs([blob.digest]) == await slow_read == [blob]
        assert await client.confirm_blobs([blob.digest]) == [blob.digest]  # It is on no replica.
        evicted.crash(is_silent=is_silent)
        for max_duration in (15, 0.5):
            start_time = get_time()
            assert await client.get_blobs([blob.digest]) == [None]
            assert get_time() - start_time < max_duration
