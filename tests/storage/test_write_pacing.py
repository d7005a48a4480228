"""Compaction leaves most of a slow disk's time to requests."""

import asyncio
from unittest import mock

import pytest

from recell.storage.compaction import compact_packs
from recell.storage.pacing import PAUSE_RATIO, Pacer
from tests.storage.test_node_storage import run_with_storage, write_blobs
from tests.support.simulation.loop import get_time, simulated


@pytest.mark.parametrize("has_requests", [False, True])
@simulated
async def test_pause_grows_with_the_duration_of_the_write(has_requests):
    pacer, start_time = Pacer(), get_time()
    if has_requests:
        pacer.record_request()
    async with pacer.pace_writes():
        await asyncio.sleep(2)
    assert get_time() - start_time == pytest.approx(2 + 2 * PAUSE_RATIO * has_requests, abs=0.01)


def test_compaction_paces_its_copy_and_its_removal_of_a_pack(tmp_path):
    async def compact_one_pack(storage):
        _, digests = await write_blobs(storage)
        storage.engine.delete_blobs(digests[1:])
        with mock.patch.object(storage.pacer, "pace_writes", wraps=storage.pacer.pace_writes) as pace_writes:
            assert await compact_packs(storage) > 0
        assert pace_writes.call_count == 2

    run_with_storage(tmp_path, compact_one_pack)
