"""The on-disk ordered map into which the log's changes are flushed."""

import contextlib
import errno
import itertools
import shutil
from collections.abc import Callable, Generator, Iterator, Sequence
from pathlib import Path
from typing import Protocol, TypeAlias
from zlib import crc32

import lmdb

from recell.formats.errors import CorruptDataError
from recell.storage.durability import create_directory, resize_file, sync_directory, sync_file

INITIAL_MAP_SIZE = 1 << 30
MAX_FREE_PAGE_FRACTION = 0.3
# The CRC-32 of any message followed by its own little-endian CRC-32.
_CRC_RESIDUE = 0x2144DF1C

# A long operation in short steps. The driver runs each yielded callable, which blocks on the disk.
Steps: TypeAlias = Generator[Callable[[], object] | None, None, None]


class Index(Protocol):
    """Reads raise CorruptDataError on damage. Only `commit` may run on another thread."""

    def get(self, keys: Sequence[bytes]) -> list[bytes | None]: ...

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return the first `limit` rows with start <= key < stop."""

    def stage(self, rows: Sequence[tuple[bytes, bytes | None]]) -> None:
        """Add `rows` to the open transaction. A value of None deletes the row."""

    def commit(self) -> None:
        """Apply the staged rows atomically and durably."""

    def shrink(self, free_bytes: int) -> Steps:
        """Return unused space to a file system that has `free_bytes`. Nothing may be staged meanwhile."""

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
        self._environment: lmdb.Environment | None = None
        self._transaction: lmdb.Transaction | None = None

    def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        with self._open_environment() as environment, environment.begin() as transaction:
            values = list(map(transaction.get, keys))
        return [
            value if value is None else _strip_crc(key, value)
            for key, value in zip(keys, values, strict=True)
        ]

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        with self._open_environment() as environment, environment.begin() as transaction:
            cursor = transaction.cursor()
            if not cursor.set_range(start):
                return []
            rows = itertools.takewhile(lambda row: row[0] < stop, itertools.islice(cursor, limit))
            return [(key, _strip_crc(key, value)) for key, value in rows]

    def stage(self, rows: Sequence[tuple[bytes, bytes | None]]) -> None:
        with self._open_environment() as environment:
            transaction, self._transaction = self._transaction, None
            if transaction is None:
                _grow_map(environment)
                transaction = environment.begin(write=True)
            try:
                for key, value in rows:
                    if value is None:
                        transaction.delete(key)
                    else:
                        transaction.put(key, value + crc32(value, crc32(key)).to_bytes(4, "little"))
            except lmdb.Error:
                transaction.abort()
                raise
            self._transaction = transaction

    def commit(self) -> None:
        transaction, self._transaction = self._transaction, None
        if transaction is not None:
            with self._open_environment() as environment:
                transaction.commit()
                # LMDB does not write free pages at the end of the file, which would look like truncation.
                if self._data_path.stat().st_size < _get_used_size(environment):
                    resize_file(self._data_path, _get_used_size(environment))

    def shrink(self, free_bytes: int) -> Steps:
        with self._open_environment() as environment:
            stats = environment.stat()
            live_size = stats["psize"] * (
                stats["branch_pages"] + stats["leaf_pages"] + stats["overflow_pages"]
            )
            if live_size > min(_get_used_size(environment) * (1 - MAX_FREE_PAGE_FRACTION), free_bytes / 2):
                return
        copy_path = self._data_path.with_suffix(".copy")

        def write_copy() -> None:
            with self._open_environment() as environment, open(copy_path, "wb") as file:
                environment.copyfd(file.fileno(), compact=True)
                sync_file(file.fileno())

        try:
            yield write_copy
            self.close()
            copy_path.replace(self._data_path)
        finally:
            copy_path.unlink(missing_ok=True)

    def clear(self) -> None:
        self.close()
        shutil.rmtree(self._directory)

    def close(self) -> None:
        if self._environment is not None:
            self._environment.close()
        self._environment = self._transaction = None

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
                # Reading a mapped page beyond the end of the file would raise SIGBUS.
                if self._data_path.stat().st_size < _get_used_size(self._environment):
                    raise CorruptDataError(f"Index {self._data_path} is truncated")
            yield self._environment
        except (lmdb.CorruptedError, lmdb.InvalidError, lmdb.PageNotFoundError) as error:
            raise CorruptDataError(f"Index {self._directory} is corrupt: {error}") from error
        except lmdb.DiskError as error:
            raise OSError(errno.ENOSPC, str(error), str(self._directory)) from error


def _grow_map(environment: "lmdb.Environment") -> None:
    # One transaction may copy every page and add as many again.
    if 3 * _get_used_size(environment) > environment.info()["map_size"]:
        environment.set_mapsize(6 * _get_used_size(environment))


def _get_used_size(environment: "lmdb.Environment") -> int:
    return int((environment.info()["last_pgno"] + 1) * environment.stat()["psize"])


def _strip_crc(key: bytes, value: bytes) -> bytes:
    if crc32(value, crc32(key)) != _CRC_RESIDUE:
        raise CorruptDataError(f"Index row {key.hex()} does not match its CRC")
    return value[:-4]
