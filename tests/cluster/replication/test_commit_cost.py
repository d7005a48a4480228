"""The calls that one durable write costs its backups."""

import asyncio

import pytest

from recell.cluster.replication import replicator
from recell.cluster.replication.backup import Backup
from recell.cluster.replication.messages import StreamKind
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
