"""An ordered multiset of keys that is sorted a little at a time."""

import bisect
import heapq
from collections.abc import Iterable, Iterator

# Bounds the time for which one sort occupies the event loop.
MAX_RUN_SIZE = 64 * 1024


class SortedKeys:
    """Keys are held in sorted runs. A key is unique within a run, but may be in several."""

    def __init__(self) -> None:
        self._unsorted: list[bytes] = []
        self._runs: list[list[bytes]] = []

    def __iter__(self) -> Iterator[bytes]:
        self._sort_all()
        return iter(heapq.merge(*self._runs))

    def add(self, keys: Iterable[bytes]) -> None:
        self._unsorted += keys

    def sort_new(self, limit: int = MAX_RUN_SIZE) -> bool:
        """Sort up to `limit` added keys, and return whether more remain."""
        if keys := self._unsorted[-limit:]:
            del self._unsorted[-limit:]
            while self._runs and len(self._runs[-1]) <= min(2 * len(keys), MAX_RUN_SIZE - len(keys)):
                keys += self._runs.pop()
            self._runs.append(list(dict.fromkeys(sorted(keys))))
        return bool(self._unsorted)

    def select(self, start: bytes, stop: bytes, limit: int) -> Iterator[bytes]:
        """Yield keys with start <= key < stop, in no order. They include the first `limit` distinct ones."""
        self._sort_all()
        for run in self._runs:
            first = bisect.bisect_left(run, start)
            yield from run[first : min(bisect.bisect_left(run, stop), first + limit)]

    def _sort_all(self) -> None:
        while self.sort_new():
            pass
