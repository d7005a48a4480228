"""The LMDB index of an earlier release becomes a sorted run, whole or not at all."""

import contextlib
import errno
import os
import random
import resource
import shutil
import struct
import subprocess
import tarfile
from pathlib import Path
from zlib import crc32

import lmdb
import pytest

from recell.storage.compaction import compact_packs
from recell.storage.node_storage import NodeStorage
from recell.storage.rows import HAS_PACK_ROWS_KEY, LOG_POSITION_KEY, PACK_PREFIX
from tests.storage.test_index_damage import flush_records
from tests.storage.test_node_storage import run_with_storage
from tests.support.run_indexes import copy_before_file_operations, open_index

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "compatibility" / "fixtures"
KEYS = [b"\1" + bytes([number]) * 32 for number in range(200)]
LMDB_PAGE_SIZE = resource.getpagesize()


def read_rows(directory):
    """Return the rows that earlier releases also have, and check that every blob is readable."""
    with contextlib.closing(NodeStorage(directory)) as storage:
        engine = storage.engine
        assert None not in engine.get_blobs(engine.scan_digests(limit=10**6)) and not engine.corrupt_digests
        rows = engine.table.scan(b"\0", b"\xff", 10**6)
    return {key: value for key, value in rows if key != HAS_PACK_ROWS_KEY and not key.startswith(PACK_PREFIX)}


def append_crc(key, value):
    return value + crc32(value, crc32(key)).to_bytes(4, "little")


def write_lmdb_index(directory, rows):
    """Write `rows` as 0.3.0 does, in place of the current index."""
    shutil.rmtree(directory / "index")
    with (
        lmdb.open(str(directory / "index"), lock=False) as environment,
        environment.begin(write=True) as transaction,
    ):
        for key, value in rows.items():
            transaction.put(key, append_crc(key, value))
        checksum = struct.pack("<Qq", transaction.id(), sum(crc32(key + rows[key]) for key in rows))
        transaction.put(b"s/row-checksum", append_crc(b"s/row-checksum", checksum))
    return bytearray((directory / "index/data.mdb").read_bytes())


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_store_is_whole_after_a_crash_at_each_step_of_its_migration(tmp_path, release):
    with tarfile.open(FIXTURES_DIRECTORY / release / "store.tar.xz") as archive:
        archive.extractall(tmp_path / "store", filter="data")
    directory = min((tmp_path / "store").glob("**/index/data.mdb")).parents[1]
    # These stores have not flushed. After a flush and a compaction, only the index has their records.
    run_with_storage(directory, compact_packs)
    rows = read_rows(directory)
    write_lmdb_index(directory, rows)
    with copy_before_file_operations(directory, tmp_path / "copies") as copies:
        open_index(directory / "index")
    assert len(copies) > 5 and len(rows) > 10
    for copy in [*copies, directory]:
        assert (copy / "index/data.mdb").exists()  # Otherwise an earlier release would discard the entries.
        assert read_rows(copy) == rows
        assert (copy / "index/data.mdb").is_dir()


def damage_value(data, old_data):
    data[data.index(b"new value")] ^= 1


def damage_row_offset(data, old_data):
    """The first row's offset follows the 16-byte page header. Beyond the file's end, it crashes LMDB."""
    data[data.index(b"old" + KEYS[0]) // LMDB_PAGE_SIZE * LMDB_PAGE_SIZE + 17] ^= 0x80


def truncate_file(data, old_data):
    del data[3 * LMDB_PAGE_SIZE :]


def revert_page(data, old_data):
    offset = data.index(b"new value") // LMDB_PAGE_SIZE * LMDB_PAGE_SIZE
    data[offset : offset + LMDB_PAGE_SIZE] = old_data[offset : offset + LMDB_PAGE_SIZE]


@pytest.mark.parametrize("damage", [damage_value, damage_row_offset, truncate_file, revert_page])
def test_damaged_lmdb_index_is_rebuilt_at_the_first_start(tmp_path, damage):
    records = [(key, b"new value" if key == KEYS[1] else b"old" + key) for key in KEYS]
    run_with_storage(tmp_path, lambda storage: flush_records(storage, records))
    rows = read_rows(tmp_path)
    old_data = write_lmdb_index(tmp_path, rows | {KEYS[1]: rows[KEYS[1]].replace(b"new", b"old")})
    data = write_lmdb_index(tmp_path, rows)
    damage(data, old_data)
    (tmp_path / "index/data.mdb").write_bytes(data)
    assert read_rows(tmp_path) == {key: value for key, value in rows.items() if key != LOG_POSITION_KEY}


@pytest.mark.parametrize("is_error_persistent", [False, True])
def test_read_error_during_the_migration_keeps_the_only_copy_of_a_row(tmp_path, is_error_persistent):
    """A failed read of a mapped page raises SIGBUS, as a damaged offset does."""

    async def scenario(storage):
        await flush_records(storage, [(key, key) for key in KEYS])
        assert await compact_packs(storage) > 0

    def start_reader(command, **options):
        commands.append(command)
        is_failing = is_error_persistent or len(commands) == 1
        return popen(["sh", "-c", "ulimit -c 0; kill -BUS $$"] if is_failing else command, **options)

    def read_unless_lmdb_file(descriptor, size):
        if os.path.samestat(os.fstat(descriptor), (tmp_path / "index/data.mdb").stat()):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read(descriptor, size)

    run_with_storage(tmp_path, scenario)
    rows, commands, popen, read = read_rows(tmp_path), [], subprocess.Popen, os.read
    write_lmdb_index(tmp_path, rows)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(subprocess, "Popen", start_reader)
        if is_error_persistent:
            monkeypatch.setattr(os, "read", read_unless_lmdb_file)
            for _ in range(2):
                with pytest.raises(OSError, match=r"fails to read .*data\.mdb"):
                    NodeStorage(tmp_path)
        else:
            NodeStorage(tmp_path).close()
    assert read_rows(tmp_path) == rows


def test_lmdb_file_without_its_last_free_pages_is_migrated(tmp_path):
    """LMDB does not write them, and an earlier release may have crashed before it extended the file."""
    generator, expected = random.Random(0), {}
    with lmdb.open(str(tmp_path), 1 << 30, lock=False) as environment:
        for key_count in range(100, 10_000, 100):
            keys = [b"\1" + generator.randbytes(32) for _ in range(key_count)]
            with environment.begin(write=True) as transaction:
                for key in keys:
                    transaction.put(key, append_crc(key, b"value"))
                for key in keys[1:]:
                    transaction.delete(key)
            expected[keys[0]] = b"value"
            if (tmp_path / "data.mdb").stat().st_size <= environment.info()["last_pgno"] * LMDB_PAGE_SIZE:
                break
        else:
            pytest.fail("LMDB wrote every page")
    (tmp_path / "committing").touch()
    assert open_index(tmp_path).scan(b"\0", b"\2", 1000) == sorted(expected.items())


@pytest.mark.parametrize("has_checksum", [False, True])
def test_index_whose_last_writer_kept_no_checksum_is_migrated(tmp_path, has_checksum):
    """Releases before 0.3.0 write none, and leave that of 0.3.0 outdated."""
    (tmp_path / "index").mkdir()
    write_lmdb_index(tmp_path, dict.fromkeys(KEYS[:2], b"value"))
    with (
        lmdb.open(str(tmp_path / "index"), lock=False) as environment,
        environment.begin(write=True) as transaction,
    ):
        transaction.delete(KEYS[0])
        if not has_checksum:
            transaction.delete(b"s/row-checksum")
    assert open_index(tmp_path / "index").scan(b"\0", b"\xff", 10) == [(KEYS[1], b"value")]


def test_migration_on_a_full_disk_fails_and_keeps_the_lmdb_index(tmp_path):
    run_with_storage(tmp_path, lambda storage: flush_records(storage, [(key, key) for key in KEYS]))
    rows = read_rows(tmp_path)
    data = write_lmdb_index(tmp_path, rows)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(OSError, match="too large"), contextlib.ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_FSIZE, limits)
        resource.setrlimit(resource.RLIMIT_FSIZE, (LMDB_PAGE_SIZE, limits[1]))
        NodeStorage(tmp_path)
    assert {path.name: path.read_bytes() for path in (tmp_path / "index").iterdir()} == {"data.mdb": data}
    assert read_rows(tmp_path) == rows


@pytest.mark.parametrize("is_converted", [False, True])
def test_lmdb_cannot_open_the_new_index(tmp_path, is_converted):
    """An earlier release must fail, instead of starting with an empty index."""
    if is_converted:
        lmdb.open(str(tmp_path), lock=False).close()
    open_index(tmp_path)
    with pytest.raises(lmdb.Error, match="directory"):
        lmdb.open(str(tmp_path), lock=False)
