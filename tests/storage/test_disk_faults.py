"""Read errors delete nothing, and a row without its bytes is no blob."""

import contextlib
import errno
import os

import pytest

from recell.formats.errors import ClusterUnavailableError
from recell.formats.pack import PACK_HEADER
from recell.storage.compaction import compact_packs
from recell.storage.node_storage import NodeStorage
from tests.storage.test_node_storage import run_with_storage, write_blobs


@contextlib.contextmanager
def fail_reads(readable_size=0):
    """Make reads of packs end at the offset `readable_size` as at a bad sector: short, then with EIO."""
    read = os.preadv

    def read_until_bad_sector(descriptor, buffers, offset, *flags):
        if os.pread(descriptor, len(PACK_HEADER), 0) != PACK_HEADER:
            return read(descriptor, buffers, offset, *flags)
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


def test_rows_of_a_deleted_old_pack_are_corrupt_at_startup(tmp_path):
    async def scenario(storage):
        _, digests = await write_blobs(storage)
        storage.engine.end_pack()
        await storage.sync()
        await write_blobs(storage, size=100)
        await storage.flush_index()
        return digests

    digests = run_with_storage(tmp_path, scenario)
    min((tmp_path / "packs").iterdir()).unlink()
    for _ in range(2):
        with contextlib.closing(NodeStorage(tmp_path)) as storage:
            assert storage.engine.corrupt_digests == set(digests)
            storage.engine.commit()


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
