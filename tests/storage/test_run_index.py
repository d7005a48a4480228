"""The sorted runs behave as one ordered map through flushes, merges, crashes and a cold page cache."""

import asyncio
import errno
import itertools
import os
import random
import resource
import threading
import zlib

import pytest

from recell.cluster.placement import Partition, Placement
from recell.cluster.replication.holdings import Holdings
from recell.formats.errors import StorageFullError
from recell.storage import (
    bloom_filter,
    index_updates,
    recovery,
    row_directory,
    run_format,
    run_index,
    run_merging,
    sorted_run,
)
from recell.storage.compaction import compact_packs
from recell.storage.index import run_steps
from recell.storage.node_storage import NodeStorage
from recell.storage.run_index import RunIndex
from recell.storage.scans import iterate_records
from recell.storage.sorted_run import SortedRun
from tests.storage.test_node_storage import run_with_storage, write_blobs
from tests.support.run_indexes import PAGE_SIZE, add_rows, copy_before_file_operations, open_index

FREE_BYTES = 1 << 40


def create_keys(generator, key_count):
    return [b"\1" + generator.randbytes(32) for _ in range(key_count)]


def drop_none(rows):
    return {key: value for key, value in rows.items() if value is not None}


def merge_runs(index):
    while merge := index.plan_merge(FREE_BYTES):
        run_steps(merge)


@pytest.mark.parametrize("seed", range(3))
def test_index_equals_a_dict_during_overlapping_flushes_and_merges(tmp_path, seed, monkeypatch):
    """The keys are prefixes of each other, share long prefixes, and occur inside values."""
    monkeypatch.setattr(run_index, "MERGED_BLOCKS_PER_STEP", 4)
    monkeypatch.setattr(run_index, "WRITE_SIZE", 20_000)
    generator, expected = random.Random(seed), {}
    suffixes = [generator.choices([0, 1, 255], k=generator.randint(0, 12)) for _ in range(600)]
    keys = [bytes([generator.randrange(3), *suffix]) for suffix in suffixes]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)

    def create_value():
        size = generator.choices([0, 40, 251, 252, 5000, 70_000], [9, 200, 9, 9, 3, 1])[0]
        return generator.choice([None, (generator.choice(keys) + generator.randbytes(size))[:size]])

    def check_reads():
        assert index.get(keys) == list(map(expected.get, keys))
        assert index.get(keys[:3]) == list(map(expected.get, keys[:3]))
        start, stop = sorted(generator.sample(keys, 2))
        limit = generator.choice([1, 20, 1000])
        assert (
            index.scan(start, stop, limit)
            == sorted(row for row in expected.items() if start <= row[0] < stop)[:limit]
        )

    index, merges, merge_count = open_index(tmp_path), [], 0
    for _ in range(40):
        rows = {key: create_value() for key in generator.sample(keys, 200)}
        if generator.random() < 0.2:
            resource.setrlimit(resource.RLIMIT_FSIZE, (PAGE_SIZE, limits[1]))
            try:
                with pytest.raises(OSError, match="too large"):
                    add_rows(index, rows)
            finally:
                resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        else:
            add_rows(index, rows, generator.choice([7, 1000]))
            expected = drop_none(expected | rows)
        if not merges and generator.random() < 0.2:
            merges.append(index.shrink(FREE_BYTES, 0))
        elif merge := index.plan_merge(FREE_BYTES):
            merges.append(merge)
            merge_count += 1
        for merge in list(merges):
            step_count = 0
            for step in itertools.islice(merge, 4):
                step_count += 1
                if step:
                    step()
                check_reads()
            if step_count < 4:
                merges.remove(merge)
    for merge in merges:
        run_steps(merge)
    assert merge_count > 1
    assert len(list(tmp_path.glob("*.run"))) == index.run_count
    index = open_index(tmp_path)
    check_reads()


def test_crash_at_each_file_operation_leaves_the_rows_before_or_after_a_flush(tmp_path):
    generator = random.Random(0)
    keys, states = create_keys(generator, 100), [{}]
    index = open_index(tmp_path / "index")
    for flush_number in range(5):
        rows = {key: generator.choice([None, b"%d" % flush_number]) for key in generator.sample(keys, 50)}
        states.append(drop_none(states[-1] | rows))
        with copy_before_file_operations(tmp_path / "index", tmp_path / str(flush_number)) as copies:
            add_rows(index, rows)
            flush_copy_count = len(copies)
            merge_runs(index)
        for copy_index, directory in enumerate(copies):
            recovered = open_index(directory)
            allowed_states = states[-2:] if copy_index < flush_copy_count else states[-1:]
            assert dict(recovered.scan(b"\0", b"\2", 1000)) in allowed_states
            assert len(list(directory.glob("*.run"))) == recovered.run_count
    assert index.run_count == 2


def test_rows_are_rewritten_once_for_each_fourfold_growth(tmp_path, monkeypatch):
    monkeypatch.setattr(run_merging, "MIN_RUN_SIZE", 0)
    generator, index, sizes, max_run_count = random.Random(0), open_index(tmp_path), {}, 0
    for _ in range(64):
        add_rows(index, dict.fromkeys(create_keys(generator, 50), bytes(90)))
        for operation in (lambda: None, lambda: merge_runs(index)):
            operation()
            sizes |= {path: path.stat().st_size for path in tmp_path.glob("*.run")}
        max_run_count = max(max_run_count, index.run_count)
    assert sum(sizes.values()) < 4.1 * index.size
    assert max_run_count <= 9


def test_merge_needs_twice_its_size_of_free_space(tmp_path):
    index = open_index(tmp_path)
    for number in range(4):
        add_rows(index, {b"%d" % number: b"value"})
    assert index.plan_merge(2 * index.size - 2) is None
    assert index.plan_merge(2 * index.size) is not None


def test_keys_with_equal_hashes_keep_their_own_values(tmp_path, monkeypatch):
    monkeypatch.setattr("recell.storage.bloom_filter.hash_keys", lambda keys: [7 for _ in keys])
    keys = [key + b"\0" for key in create_keys(random.Random(0), 80)]
    index = open_index(tmp_path)
    add_rows(index, {key: key for key in keys[:40]})
    assert index.get(keys) == [*keys[:40], *[None] * 40]


def test_tombstone_whose_bytes_match_a_row_crc_stays_deleted(tmp_path, monkeypatch):
    """One seed in 2**32 makes the key's last two bytes and the nil after them look like a row."""
    keys = create_keys(random.Random(0), 40)
    start_value = ~run_format.CRC_RESIDUE & 0xFFFFFFFF
    for byte in reversed(keys[0][-2:] + b"\xc0"):  # The inverse of CRC-32.
        for _ in range(8):
            start_value = (start_value ^ 0xEDB88320) << 1 | 1 if start_value >> 31 else start_value << 1
        start_value ^= byte
    start_value ^= 0xFFFFFFFF
    assert zlib.crc32(keys[0][-2:] + b"\xc0", start_value) == run_format.CRC_RESIDUE
    monkeypatch.setattr(run_format, "get_seed", lambda _: start_value ^ bloom_filter.hash_keys(keys)[0])
    index = open_index(tmp_path)
    add_rows(index, dict.fromkeys(keys))
    assert index.get(keys) == [None] * len(keys)


@pytest.mark.parametrize("max_row_count", [row_directory.MAX_ROW_COUNT, 0])
def test_batched_hits_read_no_block_if_the_run_has_a_directory(tmp_path, monkeypatch, max_row_count):
    monkeypatch.setattr(row_directory, "MAX_ROW_COUNT", max_row_count)
    generator, index, read_keys = random.Random(0), open_index(tmp_path), []
    rows = {key: generator.randbytes(generator.randrange(600)) for key in create_keys(generator, 500)}
    add_rows(index, rows | dict.fromkeys(create_keys(generator, 500)))
    find_block_rows = SortedRun.find_block_rows
    monkeypatch.setattr(
        SortedRun,
        "find_block_rows",
        lambda run, key, uncached: read_keys.append(key) or find_block_rows(run, key, uncached),
    )
    assert index.get(list(rows)) == list(rows.values())
    assert len(read_keys) < 5 if max_row_count else len(read_keys) == len(rows)


@pytest.mark.parametrize("is_scan", [False, True])
def test_event_loop_runs_while_a_read_waits_for_the_disk(tmp_path, monkeypatch, is_scan):
    keys = sorted(create_keys(random.Random(0), 3000))
    cached_pages, requested_pages, is_disk_ready = set(), set(), threading.Event()
    read, preadv = os.pread, os.preadv

    def get_pages(offset, size):
        return range(offset // PAGE_SIZE, (offset + size - 1) // PAGE_SIZE + 1)

    def read_page_cache(descriptor, buffer, offset):
        is_cached = cached_pages.issuperset(get_pages(offset, len(buffer)))
        return preadv(descriptor, [buffer], offset) if is_cached else 0

    def read_from_disk(descriptor, size, offset):
        assert threading.current_thread() is not threading.main_thread() and is_disk_ready.wait(30)
        cached_pages.update(requested_pages)
        return read(descriptor, size, offset)

    def request_pages(descriptor, offset, size, advice):
        requested_pages.update(get_pages(offset, size))

    async def read_keys(storage):
        if is_scan:
            return [value async for records in iterate_records(storage) for _, value in records]
        await storage.prefetch_rows(keys)
        return storage.engine.get_records(keys)

    async def scenario(storage):
        storage.engine.put_records((key, key) for key in keys)
        await storage.sync()
        # The file system of the test may be unable to read from the page cache alone.
        monkeypatch.setattr(sorted_run, "read_page_cache", lambda _, buffer, offset: len(buffer))
        await storage.flush_index()
        monkeypatch.setattr(sorted_run, "read_page_cache", read_page_cache)
        monkeypatch.setattr(os, "pread", read_from_disk)
        monkeypatch.setattr(os, "posix_fadvise", request_pages)
        monkeypatch.setattr(sorted_run, "read_fully", lambda *_: pytest.fail("a read blocked the event loop"))
        reading = asyncio.create_task(read_keys(storage))
        storage.engine.set_metadata("name", b"value")
        await storage.sync()
        assert not reading.done()
        is_disk_ready.set()
        assert await reading == keys

    run_with_storage(tmp_path, scenario)


def test_start_reads_neither_old_runs_nor_blob_rows(tmp_path, monkeypatch):
    async def scenario(storage):
        blobs, digests = await write_blobs(storage, 3000, 100)
        storage.engine.delete_blobs(digests[1000:])
        assert await compact_packs(storage) > 0
        return blobs[:1000], digests[:1000]

    blobs, digests = run_with_storage(tmp_path, scenario)
    monkeypatch.setattr(run_index, "VERIFIED_SIZE_AT_START", 0)
    verified_blocks, verify_block = [], SortedRun._verify_block
    monkeypatch.setattr(
        SortedRun, "_verify_block", lambda *arguments: verified_blocks.append(verify_block(*arguments))
    )

    async def check_start(storage):
        assert len(verified_blocks) < 15
        assert await storage.read_blobs(digests) == blobs

    run_with_storage(tmp_path, check_start)


@pytest.mark.parametrize("is_log_damaged", [False, True])
def test_rebuild_flushes_as_it_reads_the_log(tmp_path, monkeypatch, is_log_damaged):
    async def scenario(storage):
        blobs = []
        for size in range(100, 112):
            blobs += (await write_blobs(storage, 20, size))[0]
        return blobs

    blobs = run_with_storage(tmp_path, scenario)
    if is_log_damaged:
        (pack,) = (tmp_path / "packs").iterdir()
        pack.write_bytes(bytes(PAGE_SIZE) + pack.read_bytes()[PAGE_SIZE:])
    monkeypatch.setattr(recovery, "MAX_REPLAYED_ROWS", 30)
    row_counts, add_rows = [], RunIndex.add_rows
    monkeypatch.setattr(
        RunIndex,
        "add_rows",
        lambda index, rows, count: row_counts.append(count) or add_rows(index, rows, count),
    )

    async def check_rows(storage):
        assert max(*row_counts, storage.engine.table.unflushed_row_count) < 60
        assert storage.engine.index.run_count < 5
        assert await storage.read_blobs([blob.digest for blob in blobs]) == blobs

    run_with_storage(tmp_path, check_rows)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_writes_wait_while_the_flush_lags(tmp_path, monkeypatch, is_disk_full):
    monkeypatch.setattr(index_updates, "MAX_UNFLUSHED_ROWS", 100)
    monkeypatch.setattr(index_updates, "MAINTENANCE_INTERVAL", 0.01)
    generator, written_keys = random.Random(0), []

    async def write_records(storage):
        while len(written_keys) < 2000:
            written_keys.extend(create_keys(generator, 100))
            storage.engine.put_records((key, key) for key in written_keys[-100:])
            await storage.sync()

    async def scenario(storage):
        index, is_flush_allowed = storage.engine.index, threading.Event()

        def add_rows_slowly(batches, row_count):
            if is_disk_full and not is_flush_allowed.is_set():
                raise OSError(errno.ENOSPC, "No space left on device")
            yield lambda: is_flush_allowed.wait(30)
            yield from type(index).add_rows(index, batches, row_count)

        index.add_rows = add_rows_slowly
        writing = asyncio.create_task(write_records(storage))
        try:
            await asyncio.wait([writing], timeout=30 if is_disk_full else 1)
            assert len(written_keys) <= 1000
            if is_disk_full:
                with pytest.raises(StorageFullError, match="index"):
                    writing.result()
        finally:
            is_flush_allowed.set()
        if is_disk_full:
            await storage.flush_index()
            writing = write_records(storage)
        await writing

    run_with_storage(tmp_path, scenario)
    storage = NodeStorage(tmp_path)
    assert storage.engine.get_records(written_keys) == written_keys
    storage.close()


def test_running_node_merges_its_runs(tmp_path, monkeypatch):
    monkeypatch.setattr(index_updates, "MAINTENANCE_INTERVAL", 0.01)
    keys = create_keys(random.Random(0), 8)

    async def scenario(storage):
        for key in keys:
            storage.engine.put_records([(key, key)])
            await storage.sync()
            await storage.flush_index()
        async with asyncio.timeout(30):
            while storage.engine.index.run_count >= run_merging.FAN_IN:
                await asyncio.sleep(0.01)
        assert storage.engine.get_records(keys) == keys

    run_with_storage(tmp_path, scenario)


SYNCHRONOUS_ERASURE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


@pytest.mark.parametrize(
    "reader", ["scan", "blob release", pytest.param("rejoin", marks=SYNCHRONOUS_ERASURE)]
)
def test_event_loop_does_not_read_a_long_range_of_tombstones(tmp_path, monkeypatch, reader):
    monkeypatch.setattr(run_merging, "MAX_SKIPPED_TOMBSTONES", 100, raising=False)
    generator, read_rows, row_counts = random.Random(0), SortedRun.read_rows, []
    prefix = b"\1" if reader == "rejoin" else b"b"
    *deleted_keys, last_key = sorted(prefix + generator.randbytes(32) for _ in range(20_000))

    def count_rows(*arguments):
        rows = read_rows(*arguments)
        row_counts.append(len(rows or ()) * (threading.current_thread() is threading.main_thread()))
        return rows

    async def scan_digests(storage):
        return await storage.read_index(storage.engine.scan_digests)

    async def scenario(storage):
        add_rows(storage.engine.index, dict.fromkeys(deleted_keys) | {last_key: bytes(24)}, 5000)
        monkeypatch.setattr(SortedRun, "read_rows", count_rows)
        if reader == "scan":
            assert await scan_digests(storage) == [last_key[1:]]
            storage.engine.delete_blobs([last_key[1:]])
        elif reader == "rejoin":
            placements = [Placement(0, 1, {}, [Partition(holders={"node": epoch})]) for epoch in (1, 2)]
            holdings = Holdings(storage, "node", placements[0])
            for placement in placements:
                await holdings.adopt_placement(placement, is_member=True)
        else:
            placement = Placement(0, 1, {}, [Partition(replicas=("other",), is_clean=True)])
            await Holdings(storage, "node", placement)._release_blobs(0)
        assert sum(row_counts) < 5000
        await storage.sync()
        await storage.flush_index()
        assert await scan_digests(storage) == []

    run_with_storage(tmp_path, scenario)
