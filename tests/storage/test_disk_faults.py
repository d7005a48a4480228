"""Read errors and interrupted commits delete nothing, and a row without its bytes is no blob."""

import asyncio
import contextlib
import errno
import os
import random
import resource
import subprocess
import sys

import lmdb
import pytest

from recell.formats.errors import ClusterUnavailableError, CorruptDataError
from recell.storage import index as index_module
from recell.storage.compaction import compact_packs
from recell.storage.index import LmdbIndex
from recell.storage.node_storage import NodeStorage
from tests.storage.test_node_storage import run_with_storage, write_blobs

PAGE_SIZE = resource.getpagesize()


@contextlib.contextmanager
def fail_reads(readable_size=0):
    """Make reads end at the offset `readable_size` as at a bad sector: first short, and then with EIO."""
    read = os.preadv

    def read_until_bad_sector(descriptor, buffers, offset, *flags):
        if offset >= readable_size:
            raise OSError(errno.EIO, "Input/output error")
        return read(descriptor, [buffers[0][: readable_size - offset]], offset)

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(os, "preadv", read_until_bad_sector)
        monkeypatch.setattr("recell.storage.files.read_page_cache", lambda *_: 0)
        yield


@pytest.mark.parametrize("readable_size", [0, 65536])
def test_read_error_keeps_blobs_and_their_pack(tmp_path, readable_size):
    async def scenario(storage):
        blobs, digests = await write_blobs(storage)
        storage.engine.delete_blobs(digests[10:])
        with fail_reads(readable_size):
            with pytest.raises(ClusterUnavailableError, match=r"fails to read 00000001\.pack"):
                await storage.read_blobs(digests)
            assert await compact_packs(storage) == 0
        assert await storage.read_blobs(digests[:10]) == blobs[:10]

    run_with_storage(tmp_path, scenario)


def test_moved_directory_keeps_blobs(tmp_path):
    async def scenario(storage):
        blobs, digests = await write_blobs(storage)
        (tmp_path / "packs").rename(tmp_path / "moved")
        with pytest.raises(ClusterUnavailableError):
            await storage.read_blobs(digests)
        (tmp_path / "moved").rename(tmp_path / "packs")
        assert await storage.read_blobs(digests) == blobs

    run_with_storage(tmp_path, scenario)


def test_read_error_aborts_recovery(tmp_path):
    blobs, digests = run_with_storage(tmp_path, write_blobs)
    with fail_reads(), pytest.raises(OSError, match="Input/output error"):
        NodeStorage(tmp_path)
    assert run_with_storage(tmp_path, lambda storage: storage.read_blobs(digests)) == blobs


async def write_and_flush(storage):
    written = await write_blobs(storage)
    await storage.flush_index()
    return written


def test_rows_beyond_a_truncated_pack_are_corrupt_at_startup(tmp_path):
    blobs, digests = run_with_storage(tmp_path, write_and_flush)
    (pack,) = (tmp_path / "packs").iterdir()
    os.truncate(pack, pack.read_bytes().index(blobs[5].data))
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.scan_digests() == sorted(digests[:5])
        assert storage.engine.corrupt_digests == set(digests[5:])


def test_salvaged_row_of_a_removed_pack_is_missing(tmp_path):
    async def scenario(storage):
        _, digests = await write_blobs(storage)
        storage.engine.end_pack()
        await storage.sync()
        storage.engine.touch_blobs(digests)
        await storage.sync()
        return digests

    digests = run_with_storage(tmp_path, scenario)
    min((tmp_path / "packs").iterdir()).unlink()
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.find_missing(digests) == digests


def test_crash_before_the_index_file_is_extended_keeps_the_index(tmp_path, monkeypatch):
    def simulate_crash(*_):
        raise SystemExit

    generator, expected = random.Random(0), {}
    with monkeypatch.context() as patch, contextlib.closing(LmdbIndex(tmp_path)) as index:
        patch.setattr(index_module, "resize_file", simulate_crash)
        with pytest.raises(SystemExit):
            for count in range(100, 10_000, 100):
                keys = [generator.randbytes(33) for _ in range(count)]
                index.stage([(key, b"value") for key in keys])
                index.stage([(key, None) for key in keys[1:]])
                expected[keys[0]] = b"value"
                index.commit()
    with contextlib.closing(LmdbIndex(tmp_path)) as index:
        assert index.get(list(expected)) == list(expected.values())


def test_short_index_write_is_a_full_disk(tmp_path):
    rows = [(number.to_bytes(33), b"value") for number in range(2000)]
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with contextlib.closing(LmdbIndex(tmp_path)) as index:
        index.stage(rows)
        with pytest.raises(OSError) as caught, contextlib.ExitStack() as stack:
            stack.callback(resource.setrlimit, resource.RLIMIT_FSIZE, limits)
            resource.setrlimit(resource.RLIMIT_FSIZE, (3 * PAGE_SIZE, limits[1]))
            index.commit()
        assert caught.value.errno == errno.ENOSPC
        index.stage(rows)
        index.commit()
        assert index.scan(b"\0", b"\1", 3000) == rows


def revert_index_page(directory, is_overwrite):
    """Write a record, and give its index page the earlier bytes, as a disk that lost the write does."""
    keys = [b"\1" + bytes([number]) * 32 for number in range(200)]
    index_file = directory / "index" / "data.mdb"

    def write_records(records):
        async def scenario(storage):
            storage.engine.put_records(records)
            await storage.sync()
            await storage.flush_index()

        run_with_storage(directory, scenario)
        return bytearray(index_file.read_bytes())

    old_data = write_records([(key, b"old" + key) for key in keys if is_overwrite or key != keys[1]])
    data = write_records([(keys[1], b"new value")])
    old_offset = old_data.index(b"old" + keys[0]) // PAGE_SIZE * PAGE_SIZE
    offset = data.index(b"new value") // PAGE_SIZE * PAGE_SIZE
    data[offset : offset + PAGE_SIZE] = old_data[old_offset : old_offset + PAGE_SIZE]
    index_file.write_bytes(data)
    return keys[1]


@pytest.mark.parametrize("is_overwrite", [False, True])
def test_stale_index_page_is_rebuilt_from_the_log(tmp_path, is_overwrite):
    key = revert_index_page(tmp_path, is_overwrite)
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.get_records([key]) == [b"new value"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a start checks the sum of the rows")
def test_index_page_that_reverts_while_the_node_runs_is_detected(tmp_path):
    with contextlib.closing(LmdbIndex(tmp_path)) as index:
        pages = []
        for value in (b"old value", b"new value"):
            index.stage([(b"key", value)])
            index.commit()
            data = (tmp_path / "data.mdb").read_bytes()
            offset = data.index(value) // PAGE_SIZE * PAGE_SIZE
            pages.append(data[offset : offset + PAGE_SIZE])
        with open(tmp_path / "data.mdb", "r+b") as file:
            file.seek(offset)
            file.write(pages[0])
        with contextlib.suppress(CorruptDataError):
            assert index.get([b"key"]) == [b"new value"]


def test_index_checksum_survives_shrinking_and_a_writer_that_lacks_it(tmp_path):
    keys = [b"b%05d" % number for number in range(5000)]
    with contextlib.closing(LmdbIndex(tmp_path)) as index:
        for rows in ([(key, key * 20) for key in keys], [(key, None) for key in keys[100:]]):
            index.stage(rows[:50])
            index.stage(rows[50:])
            index.commit()
            index.verify_keys()
        size = (tmp_path / "data.mdb").stat().st_size
        for step in filter(None, index.shrink(1 << 40, 0)):
            step()
        assert (tmp_path / "data.mdb").stat().st_size < size
        index.verify_keys()
        index.close()
        with (
            lmdb.open(str(tmp_path), lock=False) as environment,
            environment.begin(write=True) as transaction,
        ):
            transaction.delete(keys[0])
        index.verify_keys()
        index.stage([(keys[1], b"value")])
        index.commit()
        index.verify_keys()
        assert index.get(keys[:2]) == [None, b"value"]


@pytest.mark.parametrize(
    "start_count",
    [pytest.param(1, marks=pytest.mark.xfail(strict=False, reason="the first start can crash")), 2],
)
def test_index_that_crashes_its_reader_is_rebuilt_at_the_next_start(tmp_path, start_count):
    key = b"\1" + b"k" * 32

    async def scenario(storage):
        storage.engine.put_records([(key, b"value")])
        await storage.sync()
        await storage.flush_index()

    run_with_storage(tmp_path, scenario)
    data = bytearray((tmp_path / "index/data.mdb").read_bytes())
    # The first row's offset follows the 16-byte page header. It now points beyond the end of the file.
    data[data.index(key) // PAGE_SIZE * PAGE_SIZE + 17] ^= 0x80
    (tmp_path / "index/data.mdb").write_bytes(data)
    source = (
        "import resource, sys\nfrom recell.storage.node_storage import NodeStorage\n"
        "resource.setrlimit(resource.RLIMIT_CORE, (0, 0))\n"
        f"assert NodeStorage(sys.argv[1]).engine.get_records([{key!r}]) == [b'value']"
    )
    exit_codes = [
        subprocess.run([sys.executable, "-c", source, tmp_path]).returncode for _ in range(start_count)
    ]
    assert exit_codes[-1] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="writes do not wait for the index flush")
def test_unflushed_rows_are_bounded_while_the_flush_lags(tmp_path, monkeypatch):
    monkeypatch.setattr("recell.storage.node_storage.MAX_UNFLUSHED_ROWS", 100)
    monkeypatch.setattr(NodeStorage, "flush_index", lambda self: asyncio.sleep(0))

    async def scenario(storage):
        with contextlib.suppress(TimeoutError):
            for _ in range(20):
                storage.engine.put_records([(b"\1" + os.urandom(32), b"value") for _ in range(100)])
                await asyncio.wait_for(storage.sync(), 60)
        assert storage.engine.table.unflushed_row_count <= 1000

    run_with_storage(tmp_path, scenario)
