"""The index rows as callers see them: recent changes in memory over the on-disk index."""

import contextlib
import errno
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from recell.formats.errors import ClusterUnavailableError, CorruptDataError
from recell.storage.index import Index, SortedRows, Steps, UncachedReadError
from recell.storage.log import Changes, LogPosition
from recell.storage.recent_rows import RecentRows
from recell.storage.rows import LOG_POSITION, LOG_POSITION_KEY

ROWS_PER_STEP = 1024
MAX_ROWS_PER_STEP = 32 * 1024
# A row is often read several times in succession: by a prefetch, a lookup and a publish.
MAX_CACHED_ROWS = 16 * 1024

_UNCHANGED = object()


class CorruptIndexError(ClusterUnavailableError, CorruptDataError):
    """A read of this node's index failed and the node is about to exit, so a client tries another replica."""


class UnreadableIndexError(CorruptIndexError):
    """The disk returned EIO, so the index may still be intact."""


class Table:
    """A change is visible from `apply` on. It reaches the index after `seal_changes` and `mark_durable`."""

    def __init__(self, index: Index, position: LogPosition) -> None:
        self.flushed_position = position
        self.durable_position = position
        self.corruption: CorruptDataError | None = None
        # While this is set, a read that would wait for the disk raises UncachedReadError.
        self.is_cached_only = False
        self._index = index
        self._cached_rows: Changes = {}
        # A request reads the same keys up to three times.
        self._last_keys: list[bytes] = []
        self._last_values: list[bytes | None] = []
        # Both oldest first. The first has two items during a flush, and the second during a log write.
        self._durable = [RecentRows()]
        self._pending: list[Changes] = [{}]

    @property
    def unflushed_row_count(self) -> int:
        return len(self._durable[-1].changes)

    @property
    def unindexed_row_count(self) -> int:
        """Unlike `unflushed_row_count`, this includes the rows of a flush in progress."""
        return sum(len(rows.changes) for rows in self._durable)

    @property
    def pending_row_count(self) -> int:
        return sum(map(len, self._pending))

    def get(self, keys: list[bytes]) -> list[bytes | None]:
        if keys != self._last_keys:
            self._last_values, self._last_keys = self._read_values(keys), keys.copy()
        return self._last_values.copy()

    def _read_values(self, keys: list[bytes]) -> list[bytes | None]:
        values = self._get_from_memory(keys, itertools.repeat(_UNCHANGED, len(keys)))
        stored_keys = [key for key, value in zip(keys, values, strict=True) if value is _UNCHANGED]
        if not stored_keys:
            return values
        try:
            with self.detect_corruption():
                stored_values = self._index.get(stored_keys, is_cached_only=self.is_cached_only)
        except UncachedReadError as error:
            self._cache_rows(error.known_rows.items())
            raise
        self._cache_rows(zip(stored_keys, stored_values, strict=True))
        if len(stored_keys) == len(keys):
            return stored_values
        stored = iter(stored_values)
        return [next(stored) if value is _UNCHANGED else value for value in values]

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return the first `limit` rows with start <= key < stop."""
        rows: list[tuple[bytes, bytes]] = []
        while start < stop and len(rows) < limit:
            with self.detect_corruption():
                stored = self._index.scan(start, stop, limit, is_cached_only=self.is_cached_only)
            end = stored[-1][0] + b"\0" if len(stored) == limit else stop
            candidate_keys = {
                key for recent in self._durable for key in recent.select_keys(start, end, limit)
            }
            candidate_keys.update([key for changes in self._pending for key in changes if start <= key < end])
            changed_keys = sorted(candidate_keys)[:limit]
            if len(changed_keys) == limit:
                end = changed_keys[-1] + b"\0"
            merged = dict(stored)
            merged.update(
                zip(
                    changed_keys, self._get_from_memory(changed_keys, [None] * len(changed_keys)), strict=True
                )
            )
            rows += sorted((key, value) for key, value in merged.items() if value is not None and key < end)
            start = end
        return rows[:limit]

    def iterate_pending_changes(self) -> Iterator[tuple[bytes, bytes | None, bytes | None]]:
        """Yield the key, the durable value and a later value for each change that the log does not hold."""
        for changes in self._pending:
            with self.detect_corruption():
                values = self._index.get(list(changes))
            for recent in self._durable:
                values = list(map(recent.changes.get, changes, values))
            yield from zip(changes, values, changes.values(), strict=True)

    def apply(self, changes: Changes) -> None:
        self._pending[-1].update(changes)
        self._last_keys, self._last_values = [], []

    def seal_changes(self) -> Changes:
        """Return the changes applied since the last call."""
        self._pending.append({})
        return self._pending[-2]

    def mark_durable(self, position: LogPosition) -> None:
        """Record that the log holds the sealed changes, and is durable up to `position`."""
        self._durable[-1].add_changes(self._pending.pop(0))
        self.durable_position = position

    def flush(self) -> Steps:
        """Move the durable changes to the index, which shortens the log that recovery reads.

        One flush runs at a time. It is atomic, and includes the log position that its rows reflect.
        """
        (flushed,), position = self._durable, self.durable_position
        self._durable.append(RecentRows())
        try:
            flushed.add_changes({LOG_POSITION_KEY: LOG_POSITION.pack(*position)})
            yield from self._index.add_rows(self._iterate_batches(flushed), len(flushed.changes))
        except BaseException:
            flushed.add_changes(self._durable.pop().changes)
            raise
        del self._durable[0]
        self._cached_rows = {}
        self.flushed_position = position

    @contextlib.contextmanager
    def detect_corruption(self) -> Iterator[None]:
        """Turn a failed read of the index into `corruption`."""
        try:
            yield
        except (CorruptDataError, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            error_type = UnreadableIndexError if isinstance(error, OSError) else CorruptIndexError
            self.corruption = error_type(f"The index is damaged or unreadable: {error}")
            raise self.corruption from error

    def _cache_rows(self, rows: Iterable[tuple[bytes, bytes | None]]) -> None:
        if len(self._cached_rows) > MAX_CACHED_ROWS:
            self._cached_rows = {}
        self._cached_rows.update(rows)

    def _iterate_batches(self, rows: RecentRows) -> Iterator[SortedRows]:
        remaining_keys = itertools.chain.from_iterable(rows.iterate_buckets())
        while keys := list(itertools.islice(remaining_keys, self._compute_step_size())):
            yield keys, list(map(rows.changes.__getitem__, keys))

    def _get_from_memory(self, keys: Sequence[bytes], defaults: Iterable[Any]) -> list[Any]:
        """Return the value in memory of each key, or its item of `defaults`."""
        values = defaults
        for changes in [self._cached_rows, *(recent.changes for recent in self._durable), *self._pending]:
            if changes:
                values = map(changes.get, keys, values)
        return list(values)

    def _compute_step_size(self) -> int:
        """Steps grow with the backlog, so that a flush keeps up with a saturated event loop."""
        return min(max(ROWS_PER_STEP, self.unflushed_row_count // 16), MAX_ROWS_PER_STEP)
