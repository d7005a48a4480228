"""Power loss at every disk operation keeps a prefix of the writes that includes all acknowledged ones."""

import asyncio
import copy
import itertools
import random

import pytest

from recell.formats.errors import FormatVersionError
from recell.formats.pack import PACK_HEADER
from recell.storage import compaction, table
from recell.storage.compaction import compact_packs
from recell.storage.log import GROUP_HEADER_SIZE
from tests.support.blobs import create_random_blob
from tests.support.simulated_disk import PowerLoss, SimulatedDisk, SimulatedStorage
from tests.support.simulation.loop import run_simulation


def read_state(engine):
    digests = engine.scan_digests()
    assert None not in engine.get_blobs([*digests, *engine.corrupt_digests])
    return dict(engine.scan_records()), set(digests)


class Workload:
    """Random writes, concurrent with flushes and compactions. `states` are those that a crash may leave."""

    def __init__(self, engine, seed):
        self.random = random.Random(seed)
        self.storage = SimulatedStorage(engine, lambda: self.random.random() / 1000)
        self.blobs = [create_random_blob(self.random, 3000) for _ in range(24)]
        self.states = [read_state(engine)]

    async def run(self):
        tasks = [
            asyncio.create_task(coroutine)
            for coroutine in (self.storage.run(), self._write(), self._compact())
        ]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for task in done:
            task.result()

    async def _write(self):
        engine = self.storage.engine
        for _ in range(60):
            records, digests = self.states[-1]
            added, deleted = self.random.sample(self.blobs, 4), self.random.sample(self.blobs, 3)
            new_records = {b"\1" + blob.digest: self.random.randbytes(8) for blob in added}
            deleted_digests = [blob.digest for blob in deleted]
            engine.put_blobs(added)
            engine.put_records(new_records.items())
            engine.delete_blobs(deleted_digests)
            engine.delete_records(b"\1" + digest for digest in deleted_digests)
            records = {
                key: value for key, value in (records | new_records).items() if key[1:] not in deleted_digests
            }
            self.states.append((records, (digests | {blob.digest for blob in added}) - set(deleted_digests)))
            if self.random.random() < 0.6:
                await self.storage.sync()
                del self.states[:-1]
            await asyncio.sleep(0)
            assert read_state(engine) == self.states[-1]

    async def _compact(self):
        while True:
            await compact_packs(self.storage)


@pytest.mark.parametrize("seed", range(12))
def test_power_loss_at_every_operation_keeps_acknowledged_writes(seed, monkeypatch):
    monkeypatch.setattr(table, "ROWS_PER_STEP", 8)
    for operation_count in itertools.count():
        disk = SimulatedDisk(seed=operation_count)
        engine = disk.open_engine(pack_size=20_000)
        disk_id = engine.disk_id
        crash_count = 0
        # The second crash hits a log that has been recovered once.
        for countdown in (operation_count, operation_count % 7):
            disk.operations_until_power_loss = countdown
            workload = Workload(engine, seed + crash_count)
            try:
                run_simulation(workload.run())
            except PowerLoss:
                crash_count += 1
            engine = disk.open_engine(pack_size=20_000)
            assert engine.disk_id == disk_id
            assert read_state(engine) in workload.states
        if crash_count < 2:
            break
    assert operation_count > 20


def test_compaction_loses_data_if_it_removes_a_pack_before_the_copy_is_durable(monkeypatch):
    rewrite_packs = compaction._rewrite_packs

    async def rewrite_without_sync(storage, packs):
        unsynced_storage = copy.copy(storage)
        unsynced_storage.sync = lambda: asyncio.sleep(0)
        await rewrite_packs(unsynced_storage, packs)

    monkeypatch.setattr(compaction, "_rewrite_packs", rewrite_without_sync)
    with pytest.raises(AssertionError, match="None not in"):
        for seed in range(12):
            test_power_loss_at_every_operation_keeps_acknowledged_writes(seed, monkeypatch)


@pytest.fixture
def disk():
    return SimulatedDisk()


def write_groups(engine, group_count):
    blobs = [create_random_blob(random.Random(index)) for index in range(group_count)]
    for blob in blobs:
        engine.put_blobs([blob])
        engine.put_records([(b"\1" + blob.digest, b"value")])
        engine.set_metadata("epoch", b"7")
        engine.commit()
    return blobs


def test_damage_inside_the_log_changes_the_disk_identity_and_keeps_blobs(disk):
    engine = disk.open_engine()
    blobs = write_groups(engine, 5)
    location = engine.scan_locations()[blobs.pop(2).digest]
    disk.packs[location.pack][location.offset - GROUP_HEADER_SIZE] ^= 1

    recovered = disk.open_engine()
    assert recovered.disk_id != engine.disk_id
    assert recovered.get_metadata("epoch") is None
    assert read_state(recovered) == ({}, {blob.digest for blob in blobs})
    assert disk.open_engine().disk_id == recovered.disk_id


def test_lost_index_after_compaction_changes_the_disk_identity(disk):
    engine = disk.open_engine(pack_size=1)
    blobs = write_groups(engine, 3)
    del disk.packs[min(disk.packs)]
    disk.clear()

    recovered = disk.open_engine()
    assert recovered.disk_id != engine.disk_id
    assert read_state(recovered) == ({}, {blob.digest for blob in blobs})


def test_newer_pack_format_is_refused_and_left_alone(disk):
    write_groups(disk.open_engine(), 2)
    pack = disk.packs[max(disk.packs)]
    pack[:] = pack.replace(PACK_HEADER, PACK_HEADER[:-4] + b"\3\0\0\0")
    sizes = disk.list_packs()
    with pytest.raises(FormatVersionError):
        disk.open_engine()
    assert disk.list_packs() == sizes


@pytest.mark.xfail(strict=True, raises=FormatVersionError, reason="no other group shows the pack's version")
def test_flipped_version_in_the_only_group_is_damage(disk):
    disk.open_engine()
    disk.packs[max(disk.packs)][len(PACK_HEADER) - 4] ^= 1
    disk.open_engine()


def test_flipped_version_in_one_group_is_damage(disk):
    blobs = write_groups(disk.open_engine(), 2)
    disk.packs[max(disk.packs)][len(PACK_HEADER) - 4] ^= 1
    assert blobs[-1].digest in read_state(disk.open_engine())[1]
