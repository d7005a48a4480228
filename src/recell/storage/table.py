"""The index rows as callers see them: recent changes in memory over the on-disk index."""

import bisect
import heapq
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence

from recell.formats.errors import CorruptDataError
from recell.storage.index import Index, Steps
from recell.storage.log import Changes, LogPosition
from recell.storage.rows import LOG_POSITION, LOG_POSITION_KEY

ROWS_PER_STEP = 1024
STEPS_PER_COMMIT = 16


class Table:
    """A change is visible from `apply` on, and reaches the index only after `mark_durable`."""

    def __init__(self, index: Index, position: LogPosition) -> None:
        self.flushed_position = position
        self.durable_position = position
        self.corruption: CorruptDataError | None = None
        self._index = index
        self._overlay: Changes = {}
        self._sorted_runs: list[list[bytes]] = []
        self._unflushed: Changes = {}

    @property
    def unflushed_row_count(self) -> int:
        return len(self._unflushed)

    def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        overlay = self._overlay
        stored_keys = [key for key in keys if key not in overlay]
        if not stored_keys:
            return list(map(overlay.get, keys))
        try:
            stored_values = self._index.get(stored_keys)
        except CorruptDataError as error:
            self.corruption = error
            raise
        if len(stored_keys) == len(keys):
            return stored_values
        stored = iter(stored_values)
        return [overlay[key] if key in overlay else next(stored) for key in keys]

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        """Return the first `limit` rows with start <= key < stop."""
        self._sort_new_keys()
        rows: list[tuple[bytes, bytes]] = []
        while start < stop and len(rows) < limit:
            try:
                stored = self._index.scan(start, stop, limit)
            except CorruptDataError as error:
                self.corruption = error
                raise
            end = stored[-1][0] + b"\0" if len(stored) == limit else stop
            changed_keys = sorted(
                key for run in self._sorted_runs for key in _slice_run(run, start, end, limit)
            )[:limit]
            if len(changed_keys) == limit:
                end = changed_keys[-1] + b"\0"
            merged = {**dict(stored), **{key: self._overlay[key] for key in changed_keys}}
            rows += sorted((key, value) for key, value in merged.items() if value is not None and key < end)
            start = end
        return rows[:limit]

    def apply(self, changes: Changes) -> None:
        self._overlay.update(changes)

    def mark_durable(self, changes: Changes, position: LogPosition) -> None:
        """Record that the log holds `changes`, and is durable up to `position`."""
        self._unflushed.update(changes)
        self.durable_position = position

    def flush(self, get_pending_changes: Callable[[], Changes]) -> Steps:
        """Write the durable changes to the index. One flush runs at a time.

        The log position is written last, so recovery repeats an interrupted flush.
        `get_pending_changes` returns the changes that are applied but not durable.
        """
        changes, position = self._unflushed, self.durable_position
        self._unflushed = {}
        try:
            # One sort of all keys would stall the event loop.
            runs = []
            for keys in _split_steps(changes):
                runs.append(sorted(keys))
                yield None
            for step, keys in enumerate(_split_steps(heapq.merge(*runs)), 1):
                self._index.stage([(key, changes[key]) for key in keys])
                yield None if step % STEPS_PER_COMMIT else self._index.commit
            self._index.stage([(LOG_POSITION_KEY, LOG_POSITION.pack(*position))])
            yield self._index.commit
        except BaseException:
            self._unflushed = changes | self._unflushed
            raise
        self.flushed_position = position
        self._overlay = self._unflushed | get_pending_changes()
        self._sorted_runs = []

    def _sort_new_keys(self) -> None:
        """Cover the overlay's keys with sorted runs of decreasing size, so that a scan rarely sorts many."""
        runs = self._sorted_runs
        if keys := list(itertools.islice(reversed(self._overlay), len(self._overlay) - sum(map(len, runs)))):
            while runs and len(runs[-1]) <= 2 * len(keys):
                keys += runs.pop()
            runs.append(sorted(keys))


def _slice_run(run: list[bytes], start: bytes, stop: bytes, limit: int) -> list[bytes]:
    first = bisect.bisect_left(run, start)
    return run[first : min(bisect.bisect_left(run, stop), first + limit)]


def _split_steps(keys: Iterable[bytes]) -> Iterator[list[bytes]]:
    remaining = iter(keys)
    while step := list(itertools.islice(remaining, ROWS_PER_STEP)):
        yield step
