"""Storage on a real file system."""

import asyncio
import contextlib
import errno
import random
import shutil
import signal
import subprocess
import sys
import threading

import pytest

from recell.formats.entry import EntryKind
from recell.formats.errors import InvalidInputError, StorageFullError
from recell.storage import index_updates, run_index
from recell.storage.compaction import compact_packs
from recell.storage.node_storage import NodeStorage
from tests.support.blobs import create_random_blob
from tests.support.simulated_disk import SimulatedDisk

KEY = b"\1" + bytes(32)


def run_with_storage(directory, scenario):
    async def run_scenario():
        with contextlib.closing(NodeStorage(directory)) as storage:
            task = asyncio.create_task(storage.run())
            try:
                return await scenario(storage)
            finally:
                task.cancel()

    return asyncio.run(run_scenario())


async def write_blobs(storage, blob_count=20, size=10_000):
    rng = random.Random(0)
    blobs = [create_random_blob(rng, size) for _ in range(blob_count)]
    storage.engine.put_blobs(blobs)
    await storage.sync()
    return blobs, [blob.digest for blob in blobs]


def test_acknowledged_writes_survive_sigkill(tmp_path):
    writer = """
import asyncio, itertools, sys
from recell.formats.blob import create_node, encode_blob
from recell.storage.node_storage import NodeStorage

async def flush_forever(storage):
    while True:
        await storage.flush_index()

async def write_forever():
    storage = NodeStorage(sys.argv[1])
    tasks = [asyncio.create_task(storage.run()), asyncio.create_task(flush_forever(storage))]
    for index in itertools.count(int(sys.argv[2])):
        blob = encode_blob(create_node(str(index).encode() * 1000))
        storage.engine.put_blobs([blob])
        storage.engine.put_records([(b"\\1" + blob.digest, blob.digest)])
        await storage.sync()
        print(blob.digest.hex(), flush=True)

asyncio.run(write_forever())
"""
    digests = []
    for start in range(0, 300_000, 100_000):
        with subprocess.Popen(
            [sys.executable, "-c", writer, tmp_path, str(start)], stdout=subprocess.PIPE, text=True
        ) as process:
            digests += [bytes.fromhex(process.stdout.readline()) for _ in range(50)]
            process.kill()
        assert process.returncode == -signal.SIGKILL
        with contextlib.closing(NodeStorage(tmp_path)) as storage:
            assert None not in storage.engine.get_blobs(digests)
            assert storage.engine.get_records([b"\1" + digest for digest in digests]) == digests


def test_scans_merge_flushed_and_recent_rows(tmp_path):
    async def scenario(storage):
        rng, engine, expected = random.Random(0), storage.engine, {}
        keys = [bytes([rng.choice([1, 2])]) + rng.randbytes(32) for _ in range(200)] + [
            KEY,
            b"\2" + b"\xff" * 32,
        ]
        for step in range(60):
            added = {key: rng.randbytes(rng.randrange(3)) for key in rng.sample(keys, 30)}
            deleted = rng.sample(keys, 30)
            engine.put_records(added.items())
            engine.delete_records(deleted)
            expected = {key: value for key, value in (expected | added).items() if key not in deleted}
            if step % 3 == 0:
                await storage.flush_index()
            prefixes = range(*sorted(rng.sample([0, 9000, 40000, 65536], 2)))
            scanned = []
            while page := engine.scan_records(
                prefixes, scanned[-1][0] if scanned else b"", rng.randint(1, 9)
            ):
                scanned += page
            assert scanned == sorted(
                row for row in expected.items() if int.from_bytes(row[0][1:3]) in prefixes
            )
            assert engine.get_records(keys) == list(map(expected.get, keys))
        assert {key[0] for key, _ in engine.scan_records(kinds=[EntryKind.CELL])} == {EntryKind.CELL}

    run_with_storage(tmp_path, scenario)


def test_duplicate_blobs_are_stored_once(tmp_path):
    async def scenario(storage):
        await write_blobs(storage)
        sizes = storage.engine.files.list_packs()
        await write_blobs(storage)
        assert storage.engine.files.list_packs() == sizes

    run_with_storage(tmp_path, scenario)


def test_corrupt_blobs_are_misses_and_can_be_stored_again(tmp_path):
    async def scenario(storage):
        blobs, digests = await write_blobs(storage)
        (pack,) = (tmp_path / "packs").iterdir()
        for blob in blobs[:2]:
            pack.write_bytes(pack.read_bytes().replace(blob.data[:16], bytes(16)))
        assert await storage.read_blobs(digests[1:]) == [None, *blobs[2:]]
        assert storage.engine.find_missing(digests) == digests[:2]
        assert storage.engine.corrupt_digests == set(digests[:2])
        await write_blobs(storage)
        assert await storage.read_blobs(digests) == blobs
        assert not storage.engine.corrupt_digests

    run_with_storage(tmp_path, scenario)


@pytest.mark.parametrize("damage", [lambda data: bytes(len(data)), lambda data: data[: len(data) // 2]])
@pytest.mark.parametrize("pattern", ["*.run", "manifest"])
def test_unreadable_index_file_is_rebuilt(tmp_path, damage, pattern):
    async def write_and_flush(storage):
        written = await write_blobs(storage, 2000, 100)
        await storage.flush_index()
        return written

    blobs, digests = run_with_storage(tmp_path, write_and_flush)
    (index_file,) = (tmp_path / "index").glob(pattern)
    index_file.write_bytes(damage(index_file.read_bytes()))
    assert run_with_storage(tmp_path, lambda storage: storage.read_blobs(digests)) == blobs


def test_compaction_returns_space_while_readers_never_miss(tmp_path):
    async def scenario(storage):
        blobs, digests = await write_blobs(storage, 200, 50_000)
        storage.engine.delete_blobs(digests[::2])
        compaction = asyncio.create_task(compact_packs(storage))
        while not compaction.done():
            assert await storage.read_blobs(digests[1::2]) == blobs[1::2]
            await asyncio.sleep(0)
        assert compaction.result() > 100 * 50_000
        assert sum(storage.engine.files.list_packs().values()) < 1.02 * 100 * 50_000
        assert await storage.read_blobs(digests[:2]) == [None, blobs[1]]

    run_with_storage(tmp_path, scenario)


@pytest.mark.parametrize("free_mib", [1, 2, 5])
def test_compaction_needs_no_room_for_a_whole_pack(tmp_path, free_mib):
    async def scenario(storage):
        blobs = [create_random_blob(random.Random(seed), 100_000) for seed in range(200)]
        digests = [blob.digest for blob in blobs]
        for start in range(0, 200, 25):
            storage.engine.put_blobs(blobs[start : start + 25])
            await storage.sync()
        storage.engine.delete_blobs(digests[3::4])
        await storage.sync()
        files = storage.engine.files
        capacity, write = files.get_used_bytes() + (free_mib << 20), files.write

        def write_within_capacity(*arguments):
            write(*arguments)
            assert files.get_used_bytes() < capacity

        files.write, files.get_free_bytes = write_within_capacity, lambda: capacity - files.get_used_bytes()
        await compact_packs(storage)
        assert (files.get_used_bytes() < 1.02 * 150 * 100_000) == (free_mib == 5)
        del blobs[3::4], digests[3::4]
        return blobs, digests

    expected, digests = run_with_storage(tmp_path, scenario)
    assert run_with_storage(tmp_path, lambda storage: storage.read_blobs(digests)) == expected
    shutil.rmtree(tmp_path / "index")
    assert run_with_storage(tmp_path, lambda storage: storage.read_blobs(digests)) == expected


@pytest.mark.parametrize("kept_size", [None, 50_000])
@pytest.mark.parametrize("is_running", [False, True])
def test_blobs_return_with_their_pack(tmp_path, kept_size, is_running):
    async def write_and_flush(storage):
        written = await write_blobs(storage)
        for _ in range(2):  # The log then ends in another pack.
            storage.engine.end_pack()
            await storage.sync()
        await storage.flush_index()
        return written

    async def lose_blobs(storage):
        assert None in await storage.read_blobs(digests)
        storage.engine.clear_corrupt_digests(digests)  # As after a repair that found no other copy.
        await storage.sync()
        await storage.flush_index()
        if is_running:
            path.write_bytes(data)
            await compact_packs(storage)

    blobs, digests = run_with_storage(tmp_path, write_and_flush)
    path = max((tmp_path / "packs").iterdir(), key=lambda item: item.stat().st_size)
    data = path.read_bytes()
    path.unlink()
    if kept_size:
        path.write_bytes(data[:kept_size])
    run_with_storage(tmp_path, lose_blobs)
    if not is_running:
        path.write_bytes(data)
    assert run_with_storage(tmp_path, lambda storage: storage.read_blobs(digests)) == blobs


@pytest.mark.parametrize("later_pack_count", [0, 1])
def test_absent_pack_of_the_unflushed_log_can_be_put_back(tmp_path, later_pack_count):
    async def write_three_packs(storage):
        for value in (b"flushed", b"second", b"third"):
            storage.engine.put_records([(KEY, value)])
            pack = storage.engine.end_pack()
            await storage.sync()
            if value == b"flushed":
                await storage.flush_index()
        return tmp_path / "packs" / f"{pack - later_pack_count:08d}.pack"

    path = run_with_storage(tmp_path, write_three_packs)
    path.rename(tmp_path / "moved")
    with pytest.raises(InvalidInputError, match=f"{path.name} is missing"):
        NodeStorage(tmp_path)
    (tmp_path / "moved").rename(path)
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.get_records([KEY]) == [b"third"]


@pytest.mark.parametrize("method_name", ["write", "write_slot"])
def test_write_waits_for_a_free_descriptor(tmp_path, method_name):
    async def scenario(storage):
        def fail_once(*_):
            delattr(storage.engine.files, method_name)
            raise OSError(errno.EMFILE, "Too many open files")

        setattr(storage.engine.files, method_name, fail_once)
        await storage.durable_register.write(b"value")
        blobs, digests = await write_blobs(storage)
        assert await storage.read_blobs(digests) == blobs

    run_with_storage(tmp_path, lambda storage: asyncio.wait_for(scenario(storage), 120))


def test_index_flush_waits_for_a_free_descriptor(tmp_path, monkeypatch):
    writer_class = run_index.RunWriter

    def fail_once(*_):
        monkeypatch.setattr(run_index, "RunWriter", writer_class)
        raise OSError(errno.EMFILE, "Too many open files")

    async def wait_for_flush(storage):
        monkeypatch.setattr(run_index, "RunWriter", fail_once)
        storage.engine.put_records([(KEY, b"value")])
        await storage.sync()
        while not storage.engine.index.run_count:
            await asyncio.sleep(0.01)
        assert run_index.RunWriter is writer_class
        assert storage.engine.get_records([KEY]) == [b"value"]

    monkeypatch.setattr(index_updates, "MAINTENANCE_INTERVAL", 0.01)
    run_with_storage(tmp_path, lambda storage: asyncio.wait_for(wait_for_flush(storage), 120))


def test_compaction_shrinks_the_index(tmp_path):
    keys = [b"\1" + index.to_bytes(32, "little") for index in range(20_000)]

    def get_index_size():
        return sum(path.stat().st_size for path in (tmp_path / "index").iterdir())

    async def scenario(storage):
        storage.engine.put_records((key, key) for key in keys)
        await compact_packs(storage)
        full_size = get_index_size()
        storage.engine.delete_records(keys[1000:])
        await compact_packs(storage)
        assert get_index_size() < full_size / 10

    run_with_storage(tmp_path, scenario)
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.get_records(keys[:1001]) == [*keys[:1000], None]


def test_cancelled_flush_waits_for_its_commit(tmp_path):
    async def scenario(storage):
        index, started, released = storage.engine.index, threading.Event(), threading.Event()

        def add_rows_slowly(batches, row_count):
            del index.add_rows
            yield lambda: (started.set(), released.wait())
            yield from index.add_rows(batches, row_count)

        index.add_rows = add_rows_slowly
        flush = asyncio.create_task(storage.flush_index())
        await asyncio.to_thread(started.wait)
        flush.cancel()
        finished, _ = await asyncio.wait([flush], timeout=0.05)
        released.set()
        assert not finished
        await storage.flush_index()

    run_with_storage(tmp_path, scenario)


def test_reader_resolves_again_when_compaction_removes_its_pack(tmp_path):
    async def scenario(storage):
        blobs, digests = await write_blobs(storage)
        storage.engine.delete_blobs(digests[1:])

        async def compact_then_run(function):
            del storage.run_blocking
            await compact_packs(storage)
            return function()

        storage.engine.files.read_cached = lambda pack, extents: [b""] * len(extents)
        storage.run_blocking = compact_then_run
        assert await storage.read_blobs(digests[:1]) == blobs[:1]
        assert not storage.engine.corrupt_digests

    run_with_storage(tmp_path, scenario)


def test_compaction_removes_a_pack_only_after_the_deletions_in_it_are_durable(tmp_path):
    async def scenario(storage):
        engine, (_, digests) = storage.engine, await write_blobs(storage)
        pending_write_counts = []

        async def flush_then_delete():
            del storage.flush_index
            await storage.flush_index()
            engine.on_write = lambda: None  # Only a sync starts a commit.
            engine.delete_blobs(digests)

        storage.flush_index = flush_then_delete
        engine.files.remove = lambda _: pending_write_counts.append(
            engine.write_position - engine.durable_position
        )
        await compact_packs(storage)
        assert pending_write_counts == [0]

    run_with_storage(tmp_path, scenario)


def test_full_disk_refuses_writes_and_loses_nothing(tmp_path):
    async def scenario(storage):
        written = await write_blobs(storage)
        files = storage.engine.files

        def write_partially(pack, offset, buffers):
            type(files).write(files, pack, offset, buffers[:1])
            raise OSError(errno.ENOSPC, "No space left on device")

        files.write, files.get_free_bytes = write_partially, lambda: 0
        with pytest.raises(StorageFullError, match="recell gc"):
            storage.engine.measure_space().require_reserve()
        storage.engine.put_records([(KEY, b"value")])
        with pytest.raises(StorageFullError):
            await storage.sync()
        assert await storage.read_blobs(written[1]) == written[0]
        del files.write
        await storage.sync()
        return written

    blobs, digests = run_with_storage(tmp_path, scenario)
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.get_blobs(digests) == blobs
        assert storage.engine.get_records([KEY]) == [b"value"]


def test_second_open_of_a_directory_is_refused(tmp_path):
    with contextlib.closing(NodeStorage(tmp_path)), pytest.raises(InvalidInputError, match="in use"):
        NodeStorage(tmp_path)


def test_use_times_follow_puts_and_touches_but_not_moves():
    now, disk = 1000, SimulatedDisk()
    engine = disk.open_engine(pack_size=1, get_time=lambda: now)
    moved, touched = (create_random_blob(random.Random(seed)) for seed in range(2))
    engine.put_records([(KEY, b"")])
    engine.put_blobs([moved, touched])
    engine.commit()
    now = 2000
    engine.move_blobs([moved])
    engine.touch_blobs([touched.digest])
    engine.commit()
    expected = {KEY: 1000, moved.digest: 1000, touched.digest: 2000}
    assert disk.open_engine().get_use_times([*expected, bytes(32)]) == expected
