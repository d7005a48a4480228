"""The index rows as callers see them: recent changes in memory over the on-disk index."""

import itertools
from collections.abc import Callable, Sequence

from recell.formats.errors import CorruptDataError
from recell.storage.index import Index, Steps
from recell.storage.log import Changes, LogPosition
from recell.storage.rows import LOG_POSITION, LOG_POSITION_KEY
from recell.storage.sorted_keys import SortedKeys

ROWS_PER_STEP = 1024
MAX_ROWS_PER_STEP = 32 * 1024
STEPS_PER_COMMIT = 16


class Table:
    """A change is visible from `apply` on, and reaches the index only after `mark_durable`."""

    def __init__(self, index: Index, position: LogPosition) -> None:
        self.flushed_position = position
        self.durable_position = position
        self.corruption: CorruptDataError | None = None
        self._index = index
        self._overlay: Changes = {}
        # The overlay's keys. During a flush, the first set has those that the flush covers.
        self._key_sets = [SortedKeys()]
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
        rows: list[tuple[bytes, bytes]] = []
        while start < stop and len(rows) < limit:
            try:
                stored = self._index.scan(start, stop, limit)
            except CorruptDataError as error:
                self.corruption = error
                raise
            end = stored[-1][0] + b"\0" if len(stored) == limit else stop
            candidate_keys = {key for keys in self._key_sets for key in keys.select(start, end, limit)}
            changed_keys = sorted(candidate_keys)[:limit]
            if len(changed_keys) == limit:
                end = changed_keys[-1] + b"\0"
            merged = {**dict(stored), **{key: self._overlay[key] for key in changed_keys}}
            rows += sorted((key, value) for key, value in merged.items() if value is not None and key < end)
            start = end
        return rows[:limit]

    def apply(self, changes: Changes) -> None:
        self._overlay.update(changes)
        self._key_sets[-1].add(changes)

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
        flushed_keys, new_keys = self._key_sets = [*self._key_sets, SortedKeys()]
        new_keys.add(get_pending_changes())
        try:
            while flushed_keys.sort_new(self._compute_step_size()):
                yield None
            keys = filter(changes.__contains__, flushed_keys)
            for step in itertools.count(1):
                rows = [(key, changes[key]) for key in itertools.islice(keys, self._compute_step_size())]
                if not rows:
                    break
                self._index.stage(rows)
                new_keys.sort_new()
                yield None if step % STEPS_PER_COMMIT else self._index.commit
            self._index.stage([(LOG_POSITION_KEY, LOG_POSITION.pack(*position))])
            yield self._index.commit
        except BaseException:
            self._unflushed = changes | self._unflushed
            new_keys.add(changes)
            raise
        finally:
            self._key_sets = [new_keys]
        self.flushed_position = position
        self._overlay = self._unflushed | get_pending_changes()

    def _compute_step_size(self) -> int:
        """Steps grow with the backlog, so that a flush keeps up with a saturated event loop."""
        return min(max(ROWS_PER_STEP, len(self._unflushed) // 16), MAX_ROWS_PER_STEP)
