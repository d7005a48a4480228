"""The order of a write stream's batches after a failed call."""

import asyncio
import random

import pytest

from recell.cluster.replication.messages import StreamKind, WriteReceipt
from recell.cluster.replication.stream import WINDOW_SIZES, WriteStream
from recell.cluster.store_messages import BLOB_BATCH_BYTES
from recell.formats.errors import ClusterUnavailableError
from recell.storage.engine import DiskSpace
from tests.support.simulation.loop import simulated

BATCH_COUNT = 500


@pytest.mark.parametrize("seed", range(5))
@simulated
async def test_one_failure_in_a_busy_stream_repeats_at_most_one_window(seed):
    generator, link, applied_sequences, call_count = random.Random(seed), asyncio.Lock(), [], 0

    async def send_batch(batch):
        nonlocal call_count
        async with link:
            await asyncio.sleep(generator.uniform(0.01, 0.05))
        call_count += 1
        if call_count == 20 or batch.sequence != len(applied_sequences) + 1:
            raise ClusterUnavailableError(f"batch {batch.sequence} was refused")
        applied_sequences.append(batch.sequence)
        await asyncio.sleep(generator.uniform(0.001, 0.02))
        return WriteReceipt(1, DiskSpace(0, 0))

    stream, batches = WriteStream("store-0", StreamKind.BLOBS, 1, send_batch), []
    for _ in range(BATCH_COUNT):
        batches.append(stream.open_batch(1))
        batches[-1].byte_count = BLOB_BATCH_BYTES
    for batch in batches:
        await batch.wait_for_receipt()
    assert call_count <= BATCH_COUNT + WINDOW_SIZES[StreamKind.BLOBS]
