"""Each partition's durable record of the events that can make a confirmed cell incomplete.

A primary commits the record before it changes a task entry, and before it forgets a corrupt blob. A reader
therefore checks the events since a confirmation instead of the cell's tasks (journal/cell-proofs.md).
"""

from collections.abc import Iterable, Sequence
from typing import Self

import msgspec

from recell.formats.content import NO_CONTENT
from recell.formats.entry import KEY_SIZE, Entry, EntryKind, Key

SUFFIX_SIZE = 8
# For each partition. A reader that has missed more changes confirms every task again.
MAX_LISTED_CHANGE_COUNT = 1024


class ChangeLog(msgspec.Struct, array_like=True, frozen=True):
    """`suffixes` has the last SUFFIX_SIZE bytes of the most recently changed keys, oldest first."""

    change_count: int = 0
    loss_count: int = 0
    suffixes: bytes = b""

    @classmethod
    def from_entries(cls, entries: Sequence[Entry]) -> Self:
        return msgspec.msgpack.decode(entries[0].variant, type=cls) if entries else cls()

    def add_events(self, keys: Sequence[Key], loss_count: int) -> list[Entry]:
        """Return the entries of this log after changes of `keys` and `loss_count` lost blobs."""
        suffixes = self.suffixes + b"".join(key[-SUFFIX_SIZE:] for key in keys)
        suffixes = suffixes[-SUFFIX_SIZE * MAX_LISTED_CHANGE_COUNT :]
        log = ChangeLog(self.change_count + len(keys), self.loss_count + loss_count, suffixes)
        return [Entry(msgspec.msgpack.encode(log), NO_CONTENT)]

    def list_suffixes_since(self, change_count: int) -> list[bytes] | None:
        """Return None if the log does not reach back to `change_count`."""
        start = len(self.suffixes) - SUFFIX_SIZE * (self.change_count - change_count)
        if not 0 <= start <= len(self.suffixes):
            return None
        return [
            self.suffixes[item : item + SUFFIX_SIZE] for item in range(start, len(self.suffixes), SUFFIX_SIZE)
        ]


class LogStatus(msgspec.Struct, array_like=True, frozen=True):
    """A partition's log. Unless it `is_settled`, a change that it counts may not be visible yet."""

    change_count: int
    loss_count: int
    loss_version: int
    is_settled: bool


class LogPosition(msgspec.Struct, array_like=True, frozen=True):
    """The end of all logs. `losses` differs between two positions if data may have been lost between them."""

    change_counts: tuple[int, ...]
    losses: tuple[int, int]
    is_settled: bool

    @classmethod
    def from_statuses(cls, statuses: Sequence[LogStatus]) -> Self:
        return cls(
            tuple(item.change_count for item in statuses),
            (max(item.loss_version for item in statuses), sum(item.loss_count for item in statuses)),
            all(item.is_settled for item in statuses),
        )


def make_log_keys(partition_indexes: Iterable[int], partition_count: int) -> list[Key]:
    """Return, for each of `partition_indexes`, the key of its log, which lies in that partition."""
    prefixes = (-(-(index << 16) // partition_count) for index in partition_indexes)
    return [(bytes([EntryKind.CHANGE_LOG]) + item.to_bytes(2)).ljust(KEY_SIZE, b"\0") for item in prefixes]
