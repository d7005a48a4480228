"""Changed rows in memory, with their keys in buckets that are sorted on demand."""

import bisect
from collections.abc import Iterator

from recell.storage.log import Changes

# The key space and one digest byte. A bucket then sorts within the processor's cache.
_PREFIX_SIZE = 2


class RecentRows:
    def __init__(self) -> None:
        self.changes: Changes = {}
        self._buckets: dict[bytes, list[bytes]] = {}
        self._sorted_lengths: dict[bytes, int] = {}
        self._prefixes: list[bytes] = []

    def add_changes(self, changes: Changes) -> None:
        rows, buckets = self.changes, self._buckets
        for key, value in changes.items():
            if key not in rows:
                try:
                    buckets[key[:_PREFIX_SIZE]].append(key)
                except KeyError:
                    buckets[key[:_PREFIX_SIZE]] = [key]
                    bisect.insort(self._prefixes, key[:_PREFIX_SIZE])
            rows[key] = value

    def iterate_buckets(self, start: bytes = b"") -> Iterator[list[bytes]]:
        """Yield the sorted buckets in order, from the one that would hold `start`."""
        for index in range(bisect.bisect_left(self._prefixes, start[:_PREFIX_SIZE]), len(self._prefixes)):
            prefix = self._prefixes[index]
            bucket = self._buckets[prefix]
            if self._sorted_lengths.get(prefix) != len(bucket):
                bucket.sort()
                self._sorted_lengths[prefix] = len(bucket)
            yield bucket

    def select_keys(self, start: bytes, stop: bytes, limit: int) -> list[bytes]:
        """Return the first `limit` keys with start <= key < stop."""
        keys: list[bytes] = []
        for bucket in self.iterate_buckets(start):
            first, end = bisect.bisect_left(bucket, start), bisect.bisect_left(bucket, stop)
            keys += bucket[first : min(end, first + limit - len(keys))]
            if len(keys) == limit or end < len(bucket):
                break
        return keys
