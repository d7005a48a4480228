"""The calls and fsyncs that one durable write costs."""

import asyncio
import statistics

import pytest

from recell.cluster.replication import replicator
from recell.cluster.replication.backup import Backup
from recell.cluster.replication.messages import StreamKind
from recell.formats.blob import create_node, encode_blob
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import simulated
from tests.support.simulation.scenarios import FIRST_ENTRY, KEY


@pytest.mark.parametrize("is_large", [False, True])
@simulated
async def test_only_a_large_write_needs_a_second_round(is_large, monkeypatch):
    async def record_batch(self, batch, peer):
        batches.append(batch)
        return await receive_batch(self, batch, peer)

    batches, receive_batch = [], Backup._receive_batch
    monkeypatch.setattr(Backup, "_receive_batch", record_batch)
    if is_large:
        monkeypatch.setattr(replicator, "MAX_MARKED_BATCH_BYTES", 0)
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        await asyncio.sleep(5.5)
        batches.clear()
        await client.publish([(KEY, FIRST_ENTRY)])
        assert [batch.kind for batch in batches] == [StreamKind.RECORDS] + [StreamKind.DISK_MARKS] * is_large
        assert batches[-1].disk_marks.keys() == {cluster.get_partition(KEY).primary}


@simulated
async def test_small_write_waits_for_no_fsync_of_later_writes():
    """Each of its three fsyncs may follow one in progress. The stream's window of 8 batches must add none."""

    async def measure_upload(index):
        await asyncio.sleep(index * fsync_duration / 20)
        start_time = loop.time()
        await client.put_blobs([encode_blob(create_node(b"%d" % index))])
        return loop.time() - start_time

    loop, fsync_duration = asyncio.get_running_loop(), 0.05
    async with SimulatedCluster() as cluster:
        client = await cluster.connect_client()
        for node in cluster.nodes.values():
            node.storage._get_delay = lambda: fsync_duration / 2  # It elapses before and after each write.
        durations = await asyncio.gather(*map(measure_upload, range(600)))
        assert 3 * fsync_duration <= statistics.median(durations) <= 7 * fsync_duration
