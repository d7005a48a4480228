"""Reading several sorted runs as one, and choosing the runs to merge. Runs are listed oldest first."""

import bisect
import functools
import itertools
from collections.abc import Iterable, Sequence

from recell.storage import bloom_filter
from recell.storage.index import SortedRows, UncachedReadError
from recell.storage.log import Changes
from recell.storage.run_format import CRC_SIZE, strip_row_crcs
from recell.storage.sorted_run import Extent, SortedRun

# A row is rewritten once each time that the index grows by this factor (journal/sorted-runs.md).
FAN_IN = 4
# Smaller runs count as this size, which keeps a trickle of writes from creating many tiers.
MIN_RUN_SIZE = 256 * 1024
# The disk's queue takes this many reads without blocking their sender.
MAX_PENDING_READS = 256
# Reads end roughly in order, and each wait costs a switch of the GIL, so a lookup waits only for its last.
AWAITED_READ_COUNT = 8
MAX_SCANNED_BLOCKS = 1024
# A scan that passes more takes too long for one step of the event loop.
MAX_SKIPPED_TOMBSTONES = 4096
# Above every key, since a key starts with the byte of its key space.
END_KEY = b"\xff"


def find_rows(
    runs: Sequence[SortedRun], keys: Sequence[bytes], is_cached_only: bool
) -> tuple[list[bytes | None], list[int]]:
    """Return the newest value of each key, and the indexes of the keys whose newest row is a tombstone."""
    if not runs:
        return [None] * len(keys), []
    uncached: list[Extent] | None = [] if is_cached_only else None
    key_hashes = bloom_filter.hash_keys(keys)
    # The indexes, hashes and masks of the keys that may still be unresolved.
    probes = [list(range(len(key_hashes))), key_hashes, bloom_filter.select_masks(keys, key_hashes)]
    values: list[bytes | None] = [None] * len(keys)
    deleted_indexes, deferred_indexes = [], set()
    has_resolved_probes = False
    for run in reversed(runs):
        matches = bloom_filter.select_matches(run.filter_words, *probes)
        if has_resolved_probes:
            matches = [index for index in matches if values[index] is None]
        for index in run.find_mapped_rows(keys, key_hashes, matches, values):
            is_disk_busy = uncached is not None and len(uncached) >= MAX_PENDING_READS
            if is_disk_busy or (rows := run.find_block_rows(keys[index], uncached)) is None:
                deferred_indexes.add(index)
            elif keys[index] not in rows:
                continue
            elif (value := rows[keys[index]]) is not None:
                values[index] = value[:-CRC_SIZE]
                continue
            else:
                deleted_indexes.append(index)
            values[index] = b""  # Hides the older runs' rows.
        has_resolved_probes = has_resolved_probes or bool(matches)
        if 4 * len(matches) > len(probes[0]) and run is not runs[0]:
            is_unresolved = [values[index] is None for index in probes[0]]
            probes = [list(itertools.compress(column, is_unresolved)) for column in probes]
            has_resolved_probes = False
    for index in deleted_indexes:
        values[index] = None
    if uncached:
        known_rows = {key: values[index] for index, key in enumerate(keys) if index not in deferred_indexes}
        raise UncachedReadError(functools.partial(_load_extents, uncached[-AWAITED_READ_COUNT:]), known_rows)
    return values, deleted_indexes


def scan_rows(
    runs: Sequence[SortedRun], start: bytes, stop: bytes, limit: int, is_cached_only: bool
) -> list[tuple[bytes, bytes]] | None:
    """Return the first `limit` live rows. With `is_cached_only`, return None if that takes too long."""
    rows: list[tuple[bytes, bytes]] = []
    row_count = sum(run.info.row_count for run in runs)
    block_count = sum(run.info.block_count for run in runs)
    tombstone_count = 0
    while runs and start < stop and len(rows) < limit:
        if is_cached_only and tombstone_count > MAX_SKIPPED_TOMBSTONES:
            return None
        step_size = min(
            max(limit - len(rows), tombstone_count) * block_count // row_count, MAX_SCANNED_BLOCKS
        )
        (keys, values), start = read_range(runs, start, stop, step_size, is_cached_only)
        rows += [(key, value) for key, value in zip(keys, values, strict=True) if value is not None]
        tombstone_count += values.count(None)
    return rows[:limit]


def read_range(
    runs: Sequence[SortedRun], start: bytes, stop: bytes, block_count: int, is_cached_only: bool
) -> tuple[SortedRows, bytes]:
    """Read about `block_count` blocks. Return the rows with start <= key < end, and that end <= `stop`."""
    total_block_count = sum(run.info.block_count for run in runs)
    first_blocks = [run.find_block(start) for run in runs]
    for run, first_block in zip(runs, first_blocks, strict=True):
        # Each run covers the whole key range, so it contributes in proportion to its size.
        end_block = first_block + 2 + block_count * run.info.block_count // total_block_count
        if end_block < run.info.block_count:
            stop = min(stop, run.get_fence(end_block))
    uncached: list[Extent] | None = [] if is_cached_only else None
    rows: Changes = {}
    for run, first_block in zip(runs, first_blocks, strict=True):
        last_block = run.find_block(stop)
        end_block = last_block + (run.get_fence(last_block) < stop)
        rows.update(run.read_rows(range(first_block, end_block), uncached) or ())
    if uncached:
        raise UncachedReadError(functools.partial(_load_extents, uncached))
    keys = sorted(rows)
    keys = keys[bisect.bisect_left(keys, start) : bisect.bisect_left(keys, stop)]
    return (keys, strip_row_crcs(map(rows.__getitem__, keys))), stop


def drop_tombstones(rows: SortedRows) -> SortedRows:
    keys, values = rows
    is_live = [value is not None for value in values]
    return list(itertools.compress(keys, is_live)), list(itertools.compress(values, is_live))


def select_merge(runs: Sequence[SortedRun], max_size: int) -> Sequence[SortedRun]:
    """Return the longest suffix of `runs` within `max_size` that is FAN_IN times its first run's size."""
    sizes = [max(run.info.size, MIN_RUN_SIZE) for run in runs]
    for start in range(len(runs) - FAN_IN + 1):
        # The tolerance admits FAN_IN runs of nearly equal size.
        is_due = (FAN_IN - 0.5) * sizes[start] <= sum(sizes[start:])
        if is_due and sum(run.info.size for run in runs[start:]) <= max_size:
            return runs[start:]
    return ()


def _load_extents(extents: Iterable[Extent]) -> None:
    for run, offset, size in extents:
        run.load_extent(offset, size)
