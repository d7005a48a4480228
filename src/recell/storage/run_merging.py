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

# A row is rewritten once each time that the index grows by this factor (journal/index-engine.md).
FAN_IN = 4
# Smaller runs count as this size, which keeps a trickle of writes from creating many tiers.
MIN_RUN_SIZE = 256 * 1024
# Above every key, since a key starts with the byte of its key space.
END_KEY = b"\xff"


def find_rows(
    runs: Sequence[SortedRun], keys: Sequence[bytes], is_cached_only: bool
) -> tuple[list[bytes | None], list[int]]:
    """Return the newest value of each key, and the indexes of the keys whose newest row is a tombstone."""
    uncached: list[Extent] | None = [] if is_cached_only else None
    probes = remaining_probes = bloom_filter.create_probes(keys) if runs else []
    values: list[bytes | None] = [None] * len(keys)
    deleted_indexes, deferred_indexes = [], set()
    for run in reversed(runs):
        indexes = bloom_filter.select_matches(run.filter_words, remaining_probes)
        for index in run.find_rows(keys, probes, indexes, values, uncached) if indexes else ():
            block_index = run.find_block(keys[index])
            if (rows := run.read_rows(range(block_index, block_index + 1), uncached)) is None:
                deferred_indexes.add(index)
            elif keys[index] not in rows:
                continue
            elif (value := rows[keys[index]]) is not None:
                values[index] = value[:-CRC_SIZE]
                continue
            else:
                deleted_indexes.append(index)
            values[index] = b""  # Hides the older runs' rows.
        if 4 * len(indexes) > len(remaining_probes) and run is not runs[0]:
            remaining_probes = [probe for probe in remaining_probes if values[probe[0]] is None]
    for index in deleted_indexes:
        values[index] = None
    if uncached:
        known_rows = {key: values[index] for index, key in enumerate(keys) if index not in deferred_indexes}
        raise UncachedReadError(functools.partial(_load_extents, uncached), known_rows)
    return values, deleted_indexes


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
