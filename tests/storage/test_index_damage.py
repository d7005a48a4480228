"""A damaged or outdated index raises an error instead of giving another answer, and is then rebuilt."""

import asyncio
import contextlib
import errno
import itertools
import os
import random
import shutil
import zlib

import msgspec
import pytest

from recell.formats.blob import create_node, encode_blob
from recell.formats.errors import (
    ClusterUnavailableError,
    CorruptDataError,
    FormatVersionError,
    InvalidInputError,
)
from recell.storage import index_updates, run_index, sorted_run
from recell.storage.compaction import compact_packs
from recell.storage.files import read_fully
from recell.storage.node_storage import NodeStorage
from tests.storage.test_node_storage import KEY, run_with_storage
from tests.support.run_indexes import (
    PAGE_SIZE,
    add_rows,
    copy_before_file_operations,
    find_run,
    open_index,
    overwrite_bytes,
)


async def flush_records(storage, records):
    storage.engine.put_records(records)
    await storage.sync()
    await storage.flush_index()


def read_record(directory, key=KEY):
    with contextlib.closing(NodeStorage(directory)) as storage:
        return storage.engine.get_records([key])[0]


@pytest.mark.parametrize("mask", [1, 64, 128])
def test_flipped_bit_in_any_byte_never_changes_an_answer(tmp_path, mask, monkeypatch):
    """An older run has other values, which must not show through a damaged row or tombstone."""
    monkeypatch.setattr(run_index, "VERIFIED_SIZE_AT_START", 0)
    monkeypatch.setattr(sorted_run, "MIN_MAPPED_KEY_COUNT", 8)
    generator = random.Random(0)
    keys = sorted(b"\1" + generator.randbytes(32) for _ in range(30))
    rows = {key: generator.choice([None, b"", b"new value"]) for key in keys}
    index = open_index(tmp_path)
    add_rows(index, dict.fromkeys(keys, b"old value"))
    add_rows(index, rows)
    error_count = 0
    for path in (find_run(tmp_path, b"new value"), tmp_path / "manifest"):
        for offset, byte in enumerate(path.read_bytes()):
            overwrite_bytes(path, offset, bytes([byte ^ mask]))
            readers = [index]
            with contextlib.suppress(CorruptDataError):
                readers.append(open_index(tmp_path))
            for reader in readers:
                for batch in (keys, [key for key in keys if rows[key] is not None], keys[offset % 30 :][:1]):
                    try:
                        assert reader.get(batch) == list(map(rows.get, batch))
                    except CorruptDataError:
                        error_count += 1
                with contextlib.suppress(CorruptDataError):
                    assert reader.scan(b"\1", b"\2", 1000) == [
                        row for row in rows.items() if row[1] is not None
                    ]
            overwrite_bytes(path, offset, bytes([byte]))
    assert error_count > 1000


@pytest.mark.parametrize("key_count", [1, 200])
@pytest.mark.parametrize("size", [512, PAGE_SIZE, None], ids=["sector", "page", "file"])
def test_index_page_that_reverts_while_the_node_runs_is_detected(tmp_path, key_count, size):
    keys = [b"key %03d" % number for number in range(key_count)]
    index = open_index(tmp_path)
    for value in (b"old value", b"new value"):
        add_rows(index, dict.fromkeys(keys, value))
    overwrite_bytes(find_run(tmp_path, b"new value"), 0, find_run(tmp_path, b"old value").read_bytes()[:size])
    with pytest.raises(CorruptDataError, match="outdated"):
        index.get(keys)


def test_misdirected_block_of_the_same_run_is_detected(tmp_path):
    keys = [b"key %03d" % number for number in range(3)]
    index = open_index(tmp_path)
    add_rows(index, dict.fromkeys(keys, bytes(2000)))
    path = find_run(tmp_path, keys[0])
    data = path.read_bytes()
    block_size = data.index(keys[1]) - data.index(keys[0])
    overwrite_bytes(path, block_size, data[:block_size])
    with pytest.raises(CorruptDataError):
        index.get(keys[1:2])


@pytest.mark.parametrize(
    "read_blob_row",
    [
        lambda engine, digest: engine.get_blobs([digest]),
        lambda engine, digest: engine.find_missing([digest]),
        lambda engine, digest: engine.scan_digests(),
    ],
    ids=["read", "confirmation", "backfill"],
)
def test_blob_that_an_outdated_page_hides_is_unavailable_and_returns(tmp_path, read_blob_row):
    *old_blobs, blob = [encode_blob(create_node(b"%d" % number)) for number in range(10)]

    async def hide_blob(storage):
        paths = []
        for blobs in (old_blobs, [blob]):
            storage.engine.put_blobs(blobs)
            await storage.sync()
            await storage.flush_index()
            paths.append(find_run(tmp_path / "index", blobs[0].digest))
        overwrite_bytes(paths[1], 0, paths[0].read_bytes()[:PAGE_SIZE])
        with pytest.raises(ClusterUnavailableError, match="outdated"):
            read_blob_row(storage.engine, blob.digest)

    run_with_storage(tmp_path, hide_blob)
    with contextlib.closing(NodeStorage(tmp_path)) as storage:
        assert storage.engine.get_blobs([blob.digest]) == [blob]


@pytest.mark.parametrize("is_overwrite", [False, True])
@pytest.mark.parametrize("stale_part", ["page", "manifest", "no run"])
def test_stale_index_page_is_rebuilt_from_the_log(tmp_path, is_overwrite, stale_part):
    keys = [b"\1" + bytes([number]) * 32 for number in range(200)]
    old_records = [(key, b"old" + key) for key in keys if is_overwrite or key != keys[1]]
    run_with_storage(tmp_path, lambda storage: flush_records(storage, old_records))
    old_manifest = (tmp_path / "index/manifest").read_bytes()
    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(keys[1], b"new value")]))
    path = find_run(tmp_path / "index", b"new value")
    if stale_part == "page":
        overwrite_bytes(path, 0, find_run(tmp_path / "index", keys[0]).read_bytes()[:PAGE_SIZE])
    elif stale_part == "manifest":
        (tmp_path / "index/manifest").write_bytes(old_manifest)
    else:
        path.unlink()
    assert read_record(tmp_path, keys[1]) == b"new value"


@pytest.mark.parametrize("error_number", [errno.ESTALE, errno.EMFILE])
def test_error_of_the_background_verification_is_raised_or_retried(tmp_path, error_number, monkeypatch):
    def fail_once(*_):
        monkeypatch.setattr(sorted_run, "read_fully", read_fully)
        overwrite_bytes(find_run(tmp_path / "index", b"value"), 0, b"damage")
        raise OSError(error_number, os.strerror(error_number))

    async def run_storage():
        with contextlib.closing(NodeStorage(tmp_path)) as storage:
            monkeypatch.setattr(sorted_run, "read_fully", fail_once)
            await asyncio.wait_for(storage.run(), 120)

    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(KEY, b"value")]))
    monkeypatch.setattr(run_index, "VERIFIED_SIZE_AT_START", 0)
    with pytest.raises(
        (OSError, CorruptDataError), match="Stale" if error_number == errno.ESTALE else "damaged"
    ):
        asyncio.run(run_storage())


async def save_record_only_in_the_index(storage):
    await flush_records(storage, [(KEY, b"value")])
    assert await compact_packs(storage) > 0


@pytest.mark.parametrize("pattern", ["manifest", "*.run"])
def test_absent_index_file_can_be_put_back(tmp_path, pattern):
    run_with_storage(tmp_path, save_record_only_in_the_index)
    path = min((tmp_path / "index").glob(pattern))
    path.rename(tmp_path / "moved")
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=f"{path.name} is missing"):
            NodeStorage(tmp_path)
    (tmp_path / "moved").rename(path)
    assert read_record(tmp_path) == b"value"


def test_index_without_its_manifest_is_rebuilt_from_a_complete_log(tmp_path):
    """That is also the state after a crash during the first flush."""
    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(KEY, b"value")]))
    (tmp_path / "index/manifest").unlink()
    assert read_record(tmp_path) == b"value"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_crash_while_an_index_is_given_up_does_not_look_like_an_absent_file(tmp_path, is_deleted):
    directory = tmp_path / "store"
    run_with_storage(directory, save_record_only_in_the_index)
    if is_deleted:
        shutil.rmtree(directory / "index")
    else:
        overwrite_bytes(directory / "index/manifest", 0, b"damage")
    with copy_before_file_operations(directory, tmp_path / "copies") as copies:
        NodeStorage(directory).close()
    assert {read_record(copy) for copy in copies} == {None}
    assert not (directory / "index/empty").exists()


@pytest.mark.parametrize("finder", ["start", "lookup", "background"])
def test_corrupt_index_row_stops_the_node_and_is_rebuilt(tmp_path, finder, monkeypatch):
    async def find_corrupt_record(storage):
        if finder == "lookup":
            with pytest.raises(CorruptDataError):
                storage.engine.get_records([KEY])
        with pytest.raises(CorruptDataError):
            await storage.run()

    # The last block of records is next to the rows that each start reads.
    records = [(KEY, b"original"), (KEY + b"0", bytes(2000)), (KEY + b"1", b"")]
    run_with_storage(tmp_path, lambda storage: flush_records(storage, records))
    path = find_run(tmp_path / "index", b"original")
    path.write_bytes(path.read_bytes().replace(b"original", b"modified"))
    if finder != "start":
        monkeypatch.setattr(run_index, "VERIFIED_SIZE_AT_START", 0)
        monkeypatch.setattr(index_updates, "MAINTENANCE_INTERVAL", 0.01)
        with contextlib.closing(NodeStorage(tmp_path)) as storage:
            asyncio.run(find_corrupt_record(storage))
    assert read_record(tmp_path) == b"original"


@contextlib.contextmanager
def fail_index_reads():
    def raise_read_error(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(sorted_run, "read_fully", raise_read_error)
        yield


@pytest.mark.parametrize("is_running", [False, True])
def test_one_read_error_stops_the_node_and_keeps_the_only_copy_of_a_row(tmp_path, is_running):
    async def scenario(storage):
        await flush_records(storage, [(KEY, b"value")])
        assert await compact_packs(storage) > 0
        if is_running:
            with fail_index_reads(), pytest.raises(ClusterUnavailableError, match="unreadable"):
                storage.engine.get_records([KEY])

    run_with_storage(tmp_path, scenario)
    if not is_running:
        with fail_index_reads(), pytest.raises(OSError, match="Input/output error"):
            NodeStorage(tmp_path)
    assert read_record(tmp_path) == b"value"


def test_index_that_is_unreadable_at_two_starts_is_rebuilt(tmp_path):
    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(KEY, b"value")]))
    with fail_index_reads():
        with pytest.raises(OSError, match="Input/output error"):
            NodeStorage(tmp_path)
        assert read_record(tmp_path) == b"value"


def test_manifest_of_a_later_release_is_refused_and_left_alone(tmp_path):
    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(KEY, b"value")]))
    data = msgspec.msgpack.encode([2, "unknown"])
    (tmp_path / "index/manifest").write_bytes(zlib.crc32(data).to_bytes(4, "little") + data)
    with pytest.raises(FormatVersionError, match="version 2"):
        NodeStorage(tmp_path)
    assert find_run(tmp_path / "index", b"value")


@pytest.mark.parametrize("verified_size", [0, run_index.VERIFIED_SIZE_AT_START])
def test_one_failed_read_at_any_point_of_a_start_keeps_the_only_copy_of_a_row(
    tmp_path, monkeypatch, verified_size
):
    async def scenario(storage):
        await flush_records(storage, [(KEY, b"value")])
        assert await compact_packs(storage) > 0

    def read_or_fail(*arguments):
        if next(read_numbers) == failed_read_number:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_fully(*arguments)

    run_with_storage(tmp_path, scenario)
    monkeypatch.setattr(run_index, "VERIFIED_SIZE_AT_START", verified_size)
    for failed_read_number in itertools.count():  # noqa: B007
        read_numbers = itertools.count()
        with monkeypatch.context() as patch, contextlib.suppress(OSError, ClusterUnavailableError):
            patch.setattr(sorted_run, "read_fully", read_or_fail)
            NodeStorage(tmp_path).close()
            break
        assert read_record(tmp_path) == b"value"
    assert read_record(tmp_path) == b"value" and failed_read_number > 5


def test_bad_sector_in_a_run_that_a_start_does_not_verify_is_rebuilt(tmp_path, monkeypatch):
    def read_unless_first_block(descriptor, buffer, offset):
        if offset == 0:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_fully(descriptor, buffer, offset)

    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(KEY, b"value")]))
    monkeypatch.setattr(run_index, "VERIFIED_SIZE_AT_START", 0)
    monkeypatch.setattr(sorted_run, "read_fully", read_unless_first_block)
    with pytest.raises(OSError, match="Input/output error"):
        NodeStorage(tmp_path)
    assert read_record(tmp_path) == b"value"
