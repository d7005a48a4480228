"""The index as a log-structured merge tree: a manifest that lists immutable sorted runs.

The manifest holds the checksum of each run's metadata and the seed of its other checksums. Every read is
thus verified against state in memory, and no check has to walk the rows (journal/sorted-runs.md).
"""

import contextlib
import errno
import functools
import itertools
import os
import stat
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from zlib import crc32

import msgspec

from recell.formats.errors import CorruptDataError, FormatVersionError
from recell.storage import run_merging
from recell.storage.durability import (
    create_directory,
    list_files,
    read_file_type,
    stage_replacement,
    sync_directory,
    write_file_durably,
)
from recell.storage.index import MissingIndexFileError, SortedRows, Steps, UncachedReadError, run_steps
from recell.storage.lmdb_reader import check_file_readable, read_lmdb_index
from recell.storage.log import Changes
from recell.storage.run_format import CRC_SIZE, RunInfo
from recell.storage.run_writer import RunWriter
from recell.storage.sorted_run import SortedRun

MANIFEST_VERSION = 1
# A start verifies the newest runs up to this size. `verify_remaining_runs` does the rest.
VERIFIED_SIZE_AT_START = 64 << 20
MERGED_BLOCKS_PER_STEP = 256
MAX_SAVED_SCANS = 64
WRITE_SIZE = 4 << 20
# The index is rewritten if that saves this fraction of the node's disk use, and at least MIN_SAVED_SIZE.
MIN_SAVED_FRACTION = 0.02
MIN_SAVED_SIZE = 64 * 1024
SAMPLED_BLOCKS_PER_RUN = 256

_MANIFEST_NAME = "manifest"
# Exists from `clear` or the first flush until there is a manifest. Run files are then leftovers of a crash.
_EMPTY_NAME = "empty"
# Exists after a read has failed, until a start has verified every block.
_SUSPECT_NAME = "suspect"
# The index of releases up to 0.3.0, and their marker of damage in it.
_LMDB_NAME = "data.mdb"
_LMDB_CORRUPT_NAME = "corrupt"
# An empty directory, to which a link replaces the converted LMDB file.
_LMDB_TARGET_NAME = "converted"


class RunIndex:
    """An Index in one directory. Reads raise OSError if the disk fails."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # Oldest first. Disk threads replace the tuple, holding the lock.
        self._runs: tuple[SortedRun, ...] = ()
        self._manifest_lock = threading.Lock()
        self._unverified_runs: list[SortedRun] = []
        self._merging_runs: set[SortedRun] = set()
        # By their arguments, the scans that a thread ran because they pass many tombstones, and their runs.
        self._saved_scans: dict[tuple[bytes, bytes, int], tuple[object, list[tuple[bytes, bytes]]]] = {}

    @property
    def run_count(self) -> int:
        return len(self._runs)

    @property
    def size(self) -> int:
        return sum(run.info.size for run in self._runs)

    def open(self) -> None:
        """A read error is damage only if it repeats, so the first one raises OSError."""
        create_directory(self._directory)
        if read_file_type(self._directory / _LMDB_NAME) == stat.S_IFREG:
            self._migrate_lmdb()
        names = os.listdir(self._directory)
        if {_MANIFEST_NAME, _EMPTY_NAME}.isdisjoint(names) and list_files(self._directory, ".run"):
            raise MissingIndexFileError(f"Index file {self._directory / _MANIFEST_NAME} is missing")
        is_suspect = _SUSPECT_NAME in names
        try:
            self._runs = tuple(SortedRun(self._directory, info) for info in self._read_manifest())
            self._verify_newest_runs(sys.maxsize if is_suspect else VERIFIED_SIZE_AT_START)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            if is_suspect:
                raise CorruptDataError(f"Index {self._directory} is unreadable: {error}") from error
            self.mark_suspect()
            raise
        self._remove_unlisted_files()

    def mark_suspect(self) -> None:
        """Make the next start read every block from the disk."""
        for run in self._runs:
            run.drop_cached_pages()
        with contextlib.suppress(OSError):  # Without the marker, a later read finds the damage again.
            (self._directory / _SUSPECT_NAME).touch()

    def close(self) -> None:
        self._runs, self._unverified_runs, self._saved_scans = (), [], {}

    def get(self, keys: Sequence[bytes], *, is_cached_only: bool = False) -> list[bytes | None]:
        return run_merging.find_rows(self._runs, keys, is_cached_only)[0]

    def scan(
        self, start: bytes, stop: bytes, limit: int, *, is_cached_only: bool = False
    ) -> list[tuple[bytes, bytes]]:
        runs, arguments = self._runs, (start, stop, limit)
        scanned_runs, saved_rows = self._saved_scans.get(arguments, (None, []))
        if scanned_runs is runs:
            return saved_rows.copy()
        if (rows := run_merging.scan_rows(runs, *arguments, is_cached_only)) is None:
            raise UncachedReadError(functools.partial(self._save_scan, *arguments))
        return rows

    def add_rows(self, batches: Iterable[SortedRows], row_count: int) -> Steps:
        if not self._runs:
            yield self._mark_if_empty
        yield from self._write_run(batches, row_count, ())

    def plan_merge(self, free_bytes: int) -> Steps | None:
        idle_runs = list(itertools.takewhile(lambda run: run not in self._merging_runs, reversed(self._runs)))
        pending_size = sum(run.info.size for run in self._merging_runs)
        runs = run_merging.select_merge(idle_runs[::-1], free_bytes // 2 - pending_size)
        return self._merge_runs(runs, sum(run.info.row_count for run in runs)) if runs else None

    def shrink(self, free_bytes: int, pack_bytes: int) -> Steps:
        runs, live_sizes, live_counts = self._runs, list[float](), list[float]()

        def sample_run(run_index: int) -> None:
            size_fraction, row_fraction = _estimate_live_fractions(runs[run_index], runs[run_index + 1 :])
            live_sizes.append(size_fraction * runs[run_index].info.size)
            live_counts.append(row_fraction * runs[run_index].info.row_count)

        with self._reserve_runs(runs):
            for run_index in range(len(runs)):
                yield functools.partial(sample_run, run_index)
        size = sum(run.info.size for run in runs)
        min_saved_size = max(MIN_SAVED_SIZE, MIN_SAVED_FRACTION * (size + pack_bytes))
        if sum(live_sizes) <= min(size - min_saved_size, free_bytes / 2):
            # The margin covers the live rows that the sample missed.
            margin = sum(run.info.row_count for run in runs) // SAMPLED_BLOCKS_PER_RUN
            yield from self._merge_runs(runs, int(sum(live_counts)) + margin)

    def verify_remaining_runs(self) -> Steps:
        while self._unverified_runs:
            run = self._unverified_runs[-1]
            for verify_blocks in run.verify_file():
                if run not in self._runs:
                    break
                yield functools.partial(self._verify_listed_blocks, run, verify_blocks)
                yield None
            self._unverified_runs.pop()

    def clear(self) -> None:
        self.close()
        with contextlib.suppress(FileNotFoundError):
            (self._directory / _MANIFEST_NAME).replace(self._directory / _EMPTY_NAME)
        self._mark_if_empty()
        self._remove_unlisted_files()

    def _mark_if_empty(self) -> None:
        if not (self._directory / _MANIFEST_NAME).exists():
            (self._directory / _EMPTY_NAME).touch()
            sync_directory(self._directory)

    def _save_scan(self, start: bytes, stop: bytes, limit: int) -> None:
        """Scan on any thread. The repeated scan reports an error, unless a merge removed the file."""
        runs = self._runs
        with contextlib.suppress(CorruptDataError, OSError):
            rows = run_merging.scan_rows(runs, start, stop, limit, is_cached_only=False)
            if len(self._saved_scans) >= MAX_SAVED_SCANS:
                self._saved_scans = {}
            self._saved_scans[start, stop, limit] = (runs, rows or [])

    def _verify_newest_runs(self, max_size: int) -> None:
        self._unverified_runs = list(self._runs)
        while self._unverified_runs and (max_size := max_size - self._unverified_runs[-1].info.size) >= 0:
            for verify_blocks in self._unverified_runs.pop().verify_file():
                verify_blocks()

    def _verify_listed_blocks(self, run: SortedRun, verify_blocks: Callable[[], object]) -> None:
        try:
            verify_blocks()
        except CorruptDataError:
            if run in self._runs:  # Otherwise a merge has just removed the file.
                raise

    def _migrate_lmdb(self) -> None:
        """The LMDB file stays valid until it is replaced, so an interrupted migration begins again."""
        if (self._directory / _LMDB_CORRUPT_NAME).exists():
            raise CorruptDataError(f"An earlier release marked index {self._directory} as corrupt")
        for path in [self._directory / _MANIFEST_NAME, *list_files(self._directory, ".run")]:
            path.unlink(missing_ok=True)
        try:
            self._copy_lmdb_rows()
        except CorruptDataError:
            # A failed read of a mapped page crashes the reader as damage does, but may not repeat.
            check_file_readable(self._directory / _LMDB_NAME)
            self._copy_lmdb_rows()
        # An earlier release must never find the name absent. A link can replace a file, unlike a directory.
        create_directory(self._directory / _LMDB_TARGET_NAME)
        with stage_replacement(self._directory / _LMDB_NAME) as link_path:
            os.symlink(_LMDB_TARGET_NAME, link_path)
        sync_directory(self._directory)

    def _copy_lmdb_rows(self) -> None:
        with read_lmdb_index(self._directory) as (batches, row_count):
            run_steps(self._write_run(batches, row_count, ()))

    def _remove_unlisted_files(self) -> None:
        # The last change of the manifest may not be durable yet, and its predecessor lists other runs.
        sync_directory(self._directory)
        listed_paths = {self._directory / _MANIFEST_NAME, *(run.path for run in self._runs)}
        if not (self._directory / _MANIFEST_NAME).exists():
            listed_paths.add(self._directory / _EMPTY_NAME)
        for path in self._directory.iterdir():
            if path not in listed_paths and path.is_file():
                path.unlink()
        # An earlier release would take this index for a lost one, and discard the entries. It fails instead.
        with contextlib.suppress(OSError):  # A node must start on a full disk.
            (self._directory / _LMDB_NAME).mkdir(exist_ok=True)

    @contextlib.contextmanager
    def _reserve_runs(self, runs: Sequence[SortedRun]) -> Iterator[None]:
        self._merging_runs.update(runs)
        try:
            yield
        finally:
            self._merging_runs.difference_update(runs)

    def _merge_runs(self, runs: Sequence[SortedRun], row_count: int) -> Steps:
        with self._reserve_runs(runs):
            yield from self._write_run(_read_merged_rows(runs, runs[0] is self._runs[0]), row_count, runs)

    def _write_run(
        self,
        batches: Iterable[SortedRows | Callable[[], None]],
        row_count: int,
        replaced_runs: Sequence[SortedRun],
    ) -> Steps:
        """Write a run in place of `replaced_runs`, or as the newest. A callable in `batches` is a step."""
        writer = RunWriter(self._directory, row_count)
        try:
            for batch in batches:
                if callable(batch):
                    yield batch
                    continue
                writer.add_rows(batch)
                yield writer.write_blocks if writer.buffered_size >= WRITE_SIZE else None
            yield lambda: self._install_run(writer, replaced_runs)
        except BaseException:
            # A failed or interrupted step may have replaced the manifest.
            with contextlib.suppress(OSError, CorruptDataError):
                if all(info.run_id != writer.run_id for info in self._read_manifest()):
                    writer.path.unlink()
            raise
        # The reading thread has run since the replacement, so no read of these runs is in progress.
        for run in replaced_runs:
            yield run.remove

    def _install_run(self, writer: RunWriter, replaced_runs: Sequence[SortedRun]) -> None:
        new_runs = [SortedRun(self._directory, writer.finish())] if writer.row_count else []
        for run in new_runs:
            run.mark_cached()
        with self._manifest_lock:
            start = self._runs.index(replaced_runs[0]) if replaced_runs else len(self._runs)
            runs = (*self._runs[:start], *new_runs, *self._runs[start + len(replaced_runs) :])
            data = msgspec.msgpack.encode((MANIFEST_VERSION, [run.info for run in runs]))
            parts = [crc32(data).to_bytes(CRC_SIZE, "little"), data]
            write_file_durably(self._directory / _MANIFEST_NAME, parts, 0o600)
            self._runs, self._saved_scans = runs, {}
            (self._directory / _EMPTY_NAME).unlink(missing_ok=True)

    def _read_manifest(self) -> list[RunInfo]:
        path = self._directory / _MANIFEST_NAME
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            return []
        data = content[CRC_SIZE:]
        if not data or crc32(data) != int.from_bytes(content[:CRC_SIZE], "little"):
            raise CorruptDataError(f"{path} does not match its CRC")
        version, infos = msgspec.msgpack.decode(data, type=tuple[int, msgspec.Raw])
        if version != MANIFEST_VERSION:
            raise FormatVersionError(
                f"{path} has version {version}, and this release reads version {MANIFEST_VERSION}; "
                "upgrade recell"
            )
        return msgspec.msgpack.decode(infos, type=list[RunInfo])


def _read_merged_rows(
    runs: Sequence[SortedRun], drops_tombstones: bool
) -> Iterator[SortedRows | Callable[[], None]]:
    """Yield the rows of `runs` in batches. A callable loads the blocks of the next batch from the disk."""
    start = b""
    while start < run_merging.END_KEY:
        read = functools.partial(
            run_merging.read_range, runs, start, run_merging.END_KEY, MERGED_BLOCKS_PER_STEP
        )
        try:
            rows, start = read(is_cached_only=True)
        except UncachedReadError as error:
            yield error.load_blocks
            rows, start = read(is_cached_only=False)
        yield run_merging.drop_tombstones(rows) if drops_tombstones else rows


def _estimate_live_fractions(run: SortedRun, newer_runs: Sequence[SortedRun]) -> tuple[float, float]:
    """Return the fractions of the bytes and of the rows of `run` that a merge of all runs would keep."""
    sample: Changes = {}
    block_count = run.info.block_count
    for block_index in range(0, block_count, block_count // SAMPLED_BLOCKS_PER_RUN + 1):
        sample.update(run.read_rows(range(block_index, block_index + 1)) or ())
    newer_values, deleted_indexes = run_merging.find_rows(newer_runs, list(sample), is_cached_only=False)
    for index in deleted_indexes:
        newer_values[index] = b""
    sizes = [len(key) + len(value or b"") for key, value in sample.items()]
    live_sizes = [
        size
        for size, value, newer_value in zip(sizes, sample.values(), newer_values, strict=True)
        if value is not None and newer_value is None
    ]
    return sum(live_sizes) / sum(sizes), len(live_sizes) / len(sample)
