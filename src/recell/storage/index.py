"""The on-disk ordered map into which the log's changes are flushed."""

import contextlib
import errno
import itertools
import operator
import os
import shutil
import signal
import struct
import subprocess
import sys
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Protocol, TypeAlias, cast
from zlib import crc32

import lmdb

from recell.formats.digest import Buffer
from recell.formats.errors import CorruptDataError
from recell.storage.durability import create_directory, resize_file, sync_directory
from recell.storage.range_checksums import (
    RangeChecksums,
    RowChecksum,
    extract_crcs,
    get_first_key,
    get_range_number,
    select_ranges,
)

INITIAL_MAP_SIZE = 1 << 30
# The index is rewritten if that saves this fraction of the node's disk use, and at least MIN_SAVED_SIZE.
MIN_SAVED_FRACTION = 0.02
MIN_SAVED_SIZE = 64 * 1024
VERIFIED_ROWS_PER_STEP = 512
COPIED_ROWS_PER_STEP = 2048
COPY_STEPS_PER_COMMIT = 32
# LMDB's header and pointer for a row, and the row's share of a full page's header and unused end.
_ROW_OVERHEAD = 13
# The CRC-32 of any message followed by its own little-endian CRC-32.
_CRC_RESIDUE = 0x2144DF1C
# Its value is an LMDB transaction id, and the sum of the CRCs of all other rows after that transaction.
_CHECKSUM_KEY = b"s/row-checksum"
_CHECKSUM = struct.Struct("<Qq")
_CRASH_SIGNALS = (signal.SIGBUS, signal.SIGSEGV, signal.SIGABRT)
_SCAN_SOURCE = """
import resource, sys, lmdb
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with lmdb.open(sys.argv[1], readonly=True, lock=False) as environment, environment.begin() as transaction:
    for row in transaction.cursor():
        pass
"""

# A long operation in short steps. The driver runs each yielded callable, which blocks on the disk.
Steps: TypeAlias = Generator[Callable[[], object] | None, None, None]


class Index(Protocol):
    """Reads raise CorruptDataError on damage. Only `commit` may run on another thread."""

    def get(self, keys: Sequence[bytes], *, checks_misses: bool = True) -> list[bytes | None]:
        """Without `checks_misses`, damage may hide a row."""

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return the first `limit` rows with start <= key < stop."""

    def verify_keys(self) -> None:
        """Raise CorruptDataError if a row is lost or outdated, as after a stale or misdirected page."""

    def stage(self, rows: Sequence[tuple[bytes, bytes | None]]) -> None:
        """Add `rows`, whose keys are distinct, to the open transaction. A value of None deletes the row."""

    def commit(self) -> None:
        """Apply the staged rows atomically and durably."""

    def shrink(self, free_bytes: int, pack_bytes: int) -> Steps:
        """Return unused space, if it matters beside `pack_bytes` and `free_bytes` leave room for a copy.

        Nothing may be staged meanwhile.
        """

    def clear(self) -> None:
        """Replace the index with an empty one."""


class LmdbIndex:
    """An Index in LMDB, with a CRC on each row because LMDB has no checksums.

    LMDB's own locking is off, so that a transaction staged on the event loop can commit on another
    thread. That is safe because no read transaction outlives a call on the staging thread.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._data_path = directory / "data.mdb"
        # LMDB does not write free pages at the end of the file. With this marker, that is no truncation.
        self._commit_marker = directory / "committing"
        self._environment: lmdb.Environment | None = None
        self._transaction: lmdb.Transaction | None = None
        # None until `verify_keys` or `clear`. The staged rows enter it once their transaction is visible.
        self._checksums: RangeChecksums | None = None
        self._staged_rows: list[RowChecksum] = []
        self._staged_transaction_id = 0

    def get(self, keys: Sequence[bytes], *, checks_misses: bool = True) -> list[bytes | None]:
        with self._open_environment() as environment, environment.begin() as transaction:
            values = list(map(transaction.get, keys))
            if checks_misses and None in values:
                cursor = transaction.cursor()
                missed_keys: Iterable[bytes] = itertools.compress(keys, map(operator.not_, values))
                if self._checksums is not None:
                    self._apply_staged_checksums(transaction.id())
                    missed_keys = filter(self._checksums.is_range_occupied, missed_keys)
                for key in missed_keys:
                    _verify_gap(cursor, key, key + b"\0")
                    self._verify_ranges(transaction, cursor, key, key)
        return [
            value if value is None else _strip_crc(key, value)
            for key, value in zip(keys, values, strict=True)
        ]

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        rows: list[tuple[bytes, bytes]] = []
        with self._open_environment() as environment, environment.begin() as transaction:
            cursor = transaction.cursor()
            _verify_gap(cursor, start, start)
            for key, value in itertools.islice(cursor, limit) if cursor.set_range(start) else ():
                value = _strip_crc(key, value)  # A damaged key could look like the end of the range.
                if key >= stop:
                    break
                rows.append((key, value))
            self._verify_ranges(transaction, cursor, start, rows[-1][0] if len(rows) == limit > 0 else stop)
        return rows

    def verify_keys(self) -> None:
        """A damaged page can crash LMDB, so a child process repeats a scan that did not end."""
        marker = self._directory / "scanning"
        with self._open_environment():
            if marker.exists():
                command = [sys.executable, "-P", "-c", _SCAN_SOURCE, str(self._directory)]
                if -subprocess.run(command, capture_output=True).returncode in _CRASH_SIGNALS:
                    raise CorruptDataError(f"Reading index {self._directory} crashes the process")
        with contextlib.suppress(OSError):  # A node must start on a full disk.
            marker.touch()
        self._verify_rows()
        marker.unlink(missing_ok=True)

    def _verify_rows(self) -> None:
        with self._open_environment() as environment, environment.begin() as transaction:
            expected_count = environment.stat()["entries"]
            expected_checksum = _read_checksum(transaction, transaction.id())
            previous_key, row_count, checksum = b"", 0, 0
            checksums, cursor = RangeChecksums(_CHECKSUM_KEY), iter(transaction.cursor())
            while rows := list(itertools.islice(cursor, VERIFIED_ROWS_PER_STEP)):
                keys, crcs = list(map(operator.itemgetter(0), rows)), list(extract_crcs(rows))
                if len(crcs) != len(keys):
                    raise CorruptDataError(f"A row of index {self._directory} has no CRC")
                if not all(map(operator.lt, [previous_key, *keys], keys)):
                    raise CorruptDataError(f"The keys of index {self._directory} are out of order")
                if keys[0] <= _CHECKSUM_KEY <= keys[-1] and _CHECKSUM_KEY in keys:
                    crcs[keys.index(_CHECKSUM_KEY)] = 0
                checksums.add_sorted_rows(keys, crcs)
                previous_key, row_count, checksum = keys[-1], row_count + len(keys), checksum + sum(crcs)
        if row_count != expected_count:
            raise CorruptDataError(f"Index {self._directory} has {row_count} rows; expected {expected_count}")
        if expected_checksum not in (None, checksum):
            raise CorruptDataError(f"The rows of index {self._directory} do not match their checksum")
        self._checksums, self._staged_rows = checksums, []

    def _verify_ranges(
        self, transaction: "lmdb.Transaction", cursor: "lmdb.Cursor", first_key: bytes, last_key: bytes
    ) -> None:
        """Raise CorruptDataError if the ranges from `first_key` to `last_key` lack a row that was written."""
        if self._checksums is None or not (ranges := select_ranges(first_key, last_key)):
            return
        self._apply_staged_checksums(transaction.id())
        rows = cursor if cursor.set_range(get_first_key(ranges.start)) else ()
        if not self._checksums.has_rows(ranges, cast(Iterable[tuple[bytes, bytes]], rows)):
            raise CorruptDataError(f"Index {self._directory} has an outdated page near key {first_key.hex()}")

    def _apply_staged_checksums(self, visible_transaction_id: int) -> None:
        """The commit runs on another thread, so only a reader's own transaction id shows its outcome."""
        if self._staged_rows and visible_transaction_id >= self._staged_transaction_id:
            if self._checksums is not None:
                self._checksums.toggle_rows(self._staged_rows)
            self._staged_rows = []

    def _end_staging(self, environment: "lmdb.Environment") -> None:
        """Apply the last transaction's checksums, or discard them if it was not committed."""
        self._apply_staged_checksums(environment.info()["last_txnid"])
        self._staged_rows = []

    def stage(self, rows: Sequence[tuple[bytes, bytes | None]]) -> None:
        with self._open_environment() as environment:
            transaction, self._transaction = self._transaction, None
            is_new = transaction is None
            if transaction is None:
                _grow_map(environment)
                self._end_staging(environment)
                transaction = environment.begin(write=True)
                self._staged_transaction_id = transaction.id()
            try:
                checksum = _read_checksum(transaction, transaction.id() - is_new)
                if checksum is None:
                    checksum = sum(itertools.starmap(_get_row_crc, transaction.cursor()))
                written = [(key, _append_crc(key, value)) for key, value in rows if value is not None]
                new_crcs = {key: _get_row_crc(key, value) for key, value in written}
                old_crcs = {key: _get_row_crc(key, transaction.get(key, b"")) for key, _ in rows}
                checksum += sum(new_crcs.values()) - sum(old_crcs.values())
                self._staged_rows += [
                    (get_range_number(key), crc ^ new_crcs.get(key, 0)) for key, crc in old_crcs.items()
                ]
                _write_checksum(transaction, checksum)
                transaction.cursor().putmulti(written)
                if len(written) < len(rows):
                    for key in [key for key, value in rows if value is None]:
                        transaction.delete(key)
            except (lmdb.Error, CorruptDataError):
                transaction.abort()
                raise
            self._transaction = transaction

    def commit(self) -> None:
        transaction, self._transaction = self._transaction, None
        if transaction is not None:
            with self._open_environment() as environment:
                with transaction:
                    self._commit_marker.touch()
                    sync_directory(self._directory)
                self._finish_commit(environment)

    def shrink(self, free_bytes: int, pack_bytes: int) -> Steps:
        with self._open_environment() as environment:
            used_size = _get_used_size(environment)
        min_saved_size = max(MIN_SAVED_SIZE, MIN_SAVED_FRACTION * (used_size + pack_bytes))
        remaining_size = min(used_size - min_saved_size, free_bytes / 2)
        for rows in self._iterate_raw_rows():
            remaining_size -= _ROW_OVERHEAD * len(rows) + sum(map(len, itertools.chain.from_iterable(rows)))
            if remaining_size < 0:
                return
            yield None
        copy_path = self._data_path.with_suffix(".copy")
        copy_path.unlink(missing_ok=True)
        try:
            yield from self._write_full_pages(copy_path)
            self._end_staging(environment)  # The copy has other transaction ids.
            self.close()
            copy_path.replace(self._data_path)
        finally:
            copy_path.unlink(missing_ok=True)

    def clear(self) -> None:
        self.close()
        shutil.rmtree(self._directory)
        self._checksums, self._staged_rows = RangeChecksums(_CHECKSUM_KEY), []

    def close(self) -> None:
        if self._environment is not None:
            self._environment.close()
        self._environment = self._transaction = None

    def _write_full_pages(self, path: Path) -> Steps:
        """Copy the rows durably to `path`. Appending fills each page, whereas inserts leave a third empty."""
        with self._open_environment() as environment:
            map_size = environment.info()["map_size"]
            with lmdb.open(str(path), map_size, subdir=False, mode=0o600, lock=False) as copy:
                transaction = copy.begin(write=True)
                for step, rows in enumerate(self._iterate_raw_rows(), 1):
                    if transaction.cursor().putmulti(rows, append=True)[1] != len(rows):
                        raise CorruptDataError(f"The keys of index {self._directory} are out of order")
                    if step % COPY_STEPS_PER_COMMIT == 0:
                        yield transaction.commit
                        transaction = copy.begin(write=True)
                    yield None
                with environment.begin() as original:
                    checksum = _read_checksum(original, original.id())
                # The copy has other transaction ids.
                transaction.delete(_CHECKSUM_KEY)
                if checksum is not None:
                    _write_checksum(transaction, checksum)
                yield transaction.commit
                yield lambda: _extend_file(path, copy)

    def _finish_commit(self, environment: "lmdb.Environment") -> None:
        _extend_file(self._data_path, environment)
        self._commit_marker.unlink()

    def _iterate_raw_rows(self) -> Iterator[list[tuple[bytes, bytes]]]:
        rows = self._read_raw_rows(b"\0", COPIED_ROWS_PER_STEP)
        while rows:
            yield rows
            rows = self._read_raw_rows(rows[-1][0] + b"\0", COPIED_ROWS_PER_STEP)

    def _read_raw_rows(self, start: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return the rows from `start` on. The values end with their unchecked CRC."""
        with self._open_environment() as environment, environment.begin() as transaction:
            cursor = transaction.cursor()
            if not cursor.set_range(start):
                return []
            return list(itertools.islice(cursor, limit))

    @contextlib.contextmanager
    def _open_environment(self) -> Iterator["lmdb.Environment"]:
        """Yield the environment, and translate LMDB's errors."""
        try:
            if self._environment is None:
                create_directory(self._directory)
                self._environment = lmdb.open(
                    str(self._directory),
                    INITIAL_MAP_SIZE,
                    mode=0o700,
                    lock=False,
                    readahead=False,
                    max_spare_txns=0,
                )
                sync_directory(self._directory)
                if self._commit_marker.exists():
                    self._finish_commit(self._environment)
                # Reading a mapped page beyond the end of the file would raise SIGBUS.
                if self._data_path.stat().st_size < _get_used_size(self._environment):
                    raise CorruptDataError(f"Index {self._data_path} is truncated")
            yield self._environment
        except (lmdb.CorruptedError, lmdb.InvalidError, lmdb.PageNotFoundError) as error:
            raise CorruptDataError(f"Index {self._directory} is corrupt: {error}") from error
        except lmdb.Error as error:
            # LMDB reports the short write of a full disk as EIO. Its mapped reads never fail that way.
            if not str(error).endswith(tuple(map(os.strerror, (errno.ENOSPC, errno.EDQUOT, errno.EIO)))):
                raise
            raise OSError(errno.ENOSPC, str(error), str(self._directory)) from error


def _extend_file(path: Path, environment: "lmdb.Environment") -> None:
    if path.stat().st_size < _get_used_size(environment):
        resize_file(path, _get_used_size(environment))


def _grow_map(environment: "lmdb.Environment") -> None:
    # One transaction may copy every page and add as many again.
    if 3 * _get_used_size(environment) > environment.info()["map_size"]:
        environment.set_mapsize(6 * _get_used_size(environment))


def _get_used_size(environment: "lmdb.Environment") -> int:
    return int((environment.info()["last_pgno"] + 1) * environment.stat()["psize"])


def _verify_gap(cursor: "lmdb.Cursor", key: bytes, min_next_key: bytes) -> None:
    """Raise CorruptDataError unless a search for `key` ends between two intact rows that enclose it.

    A damaged key hides its own row, and can misdirect the search for others, with no CRC being read. A binary
    search that goes wrong ends next to the damaged row, or, after a damaged branch page, in the wrong leaf.
    """
    if has_next := cursor.set_range(key):
        next_key, value = cursor.item()
        if bytes(next_key) < min_next_key or crc32(value, crc32(next_key)) != _CRC_RESIDUE:
            raise CorruptDataError(f"The index row that follows {key.hex()} is damaged")
    if cursor.prev() if has_next else cursor.last():
        previous_key, value = cursor.item()
        if bytes(previous_key) >= key or crc32(value, crc32(previous_key)) != _CRC_RESIDUE:
            raise CorruptDataError(f"The index row that precedes {key.hex()} is damaged")


def _read_checksum(transaction: "lmdb.Transaction", transaction_id: int) -> int | None:
    """Return None unless `transaction_id` wrote the checksum. Releases before 0.3.0 write none."""
    if (value := transaction.get(_CHECKSUM_KEY)) is None:
        return None
    writer_id, checksum = _CHECKSUM.unpack(_strip_crc(_CHECKSUM_KEY, bytes(value)))
    return checksum if writer_id == transaction_id else None


def _write_checksum(transaction: "lmdb.Transaction", checksum: int) -> None:
    transaction.put(_CHECKSUM_KEY, _append_crc(_CHECKSUM_KEY, _CHECKSUM.pack(transaction.id(), checksum)))


def _get_row_crc(key: Buffer, value: Buffer) -> int:
    return 0 if key == _CHECKSUM_KEY else int.from_bytes(value[-4:], "little")


def _append_crc(key: bytes, value: bytes) -> bytes:
    return value + crc32(value, crc32(key)).to_bytes(4, "little")


def _strip_crc(key: bytes, value: bytes) -> bytes:
    if crc32(value, crc32(key)) != _CRC_RESIDUE:
        raise CorruptDataError(f"Index row {key.hex()} does not match its CRC")
    return value[:-4]
