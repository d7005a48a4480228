"""Captures directory entries before their first change, so that `recell run` can go back to an earlier cell.

The supervisor does so for the calls of a cell, and the publisher for the files of tasks and restored cells.
Contents stay in memory: they may be private, and nearly every run discards them unused.
"""

import contextlib
import os
import posix
import stat
import threading

from recell.formats.file_locks import open_preserving_locks
from recell.tracing.files.states import get_status
from recell.tracing.recording.access_log import PreviousEntry

MAX_CONTENT_SIZE = 16 * 2**20
# The limits of the contents that one PreviousEntries holds.
MAX_TOTAL_SIZE = 64 * 2**20
MAX_CONTENT_COUNT = 1000


class PreviousEntries:
    """`entries` has the entries by physical path. One that cannot be examined is omitted."""

    def __init__(self) -> None:
        self.entries: dict[str, PreviousEntry] = {}
        self._total_size = self._content_count = 0
        self._lock = threading.Lock()

    def capture_entry(self, path: str) -> None:
        """Record the present entry at `path`, unless an earlier one is recorded."""
        if path in self.entries:
            return
        with contextlib.suppress(OSError):
            if (status := get_status(path, follow_symlinks=False)) is None:
                self.entries[path] = PreviousEntry()
                return
            entry = self.entries[path] = PreviousEntry.from_status(status)
            if stat.S_ISLNK(status.st_mode):
                entry.content = posix.readlink(os.fsencode(path))
            elif stat.S_ISREG(status.st_mode) and self._reserve_memory(status.st_size):
                with open_preserving_locks(path) as file:
                    entry.content = file.read()

    def _reserve_memory(self, size: int) -> bool:
        with self._lock:
            max_size = min(MAX_CONTENT_SIZE, MAX_TOTAL_SIZE - self._total_size)
            if size > max_size or self._content_count == MAX_CONTENT_COUNT:
                return False
            self._total_size += size
            self._content_count += 1
            return True
