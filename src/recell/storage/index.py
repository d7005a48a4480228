"""The interface of the on-disk ordered map into which the log's changes are flushed."""

from collections.abc import Callable, Generator, Iterable, Sequence
from typing import Protocol, TypeAlias

from recell.formats.errors import CorruptDataError
from recell.storage.log import Changes

# A long operation in short steps. The driver runs each yielded callable, which blocks on the disk.
Steps: TypeAlias = Generator[Callable[[], object] | None, None, None]
# Ascending keys and their values. A value of None is a tombstone, which deletes the row.
SortedRows: TypeAlias = tuple[list[bytes], list[bytes | None]]


class MissingIndexFileError(CorruptDataError):
    """A file of the index is absent. Unlike damaged bytes, it can be put back."""


class UncachedReadError(Exception):
    """A read with `is_cached_only` would block. Repeat it after calling `load_blocks` on any thread."""

    def __init__(self, load_blocks: Callable[[], None], known_rows: Changes | None = None) -> None:
        self.load_blocks = load_blocks
        # The requested keys that did not need the disk, with their values.
        self.known_rows = known_rows or {}


class Index(Protocol):
    """Reads raise CorruptDataError on damage. Only the callables of Steps may run on another thread."""

    def open(self) -> None:
        """Load the durable state. Raises CorruptDataError, after which only `clear` is valid."""

    def get(self, keys: Sequence[bytes], *, is_cached_only: bool = False) -> list[bytes | None]: ...

    def scan(
        self, start: bytes, stop: bytes, limit: int, *, is_cached_only: bool = False
    ) -> list[tuple[bytes, bytes]]:
        """Return the first `limit` rows with start <= key < stop."""

    def add_rows(self, batches: Iterable[SortedRows], row_count: int) -> Steps:
        """Apply the ascending `batches`, of about `row_count` rows, atomically and durably. One at a time."""

    def plan_merge(self, free_bytes: int) -> Steps | None:
        """Return a merge that is due and fits in `free_bytes`. Begin it before the next call.

        Merges change no row, and may overlap each other and `add_rows`.
        """

    def shrink(self, free_bytes: int, pack_bytes: int) -> Steps:
        """Return unused space, if it matters beside `pack_bytes` and `free_bytes` leave room for a copy.

        No merge may be in progress when this begins.
        """

    def verify_remaining_runs(self) -> Steps:
        """Read what `open` has not verified. A step raises CorruptDataError on damage."""

    def mark_suspect(self) -> None:
        """Make the next `open` read every block from the disk, and treat a read error as damage."""

    def clear(self) -> None:
        """Replace the index with an empty one."""

    @property
    def run_count(self) -> int:
        """The number of sorted runs that a lookup must consider. Merges reduce it."""

    @property
    def size(self) -> int:
        """The bytes on disk."""


def run_steps(steps: Steps) -> None:
    """Run `steps` to their end on the calling thread."""
    try:
        for step in filter(None, steps):
            step()
    finally:
        steps.close()
