"""Captures directory entries before their first change, so that a cell's invalid files can be undone.

The supervisor does so for the calls of a cell, and the publisher for the files of its tasks. Small contents
stay in memory, because nearly every cell discards them unused. The others are copied to a directory.
"""

import contextlib
import os
import posix
import shutil
import stat
import tempfile
import threading

from recell.formats.file_locks import open_preserving_locks
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status
from recell.tracing.recording.access_log import PreviousEntry

MAX_CONTENT_SIZE = 16 * 2**20
# The limits of the contents that one PreviousEntries holds.
MAX_TOTAL_SIZE = 64 * 2**20
MAX_CONTENT_COUNT = 1000
_COPY_BLOCK_SIZE = 2**20


class PreviousEntries:
    """`entries` has the entries by physical path. One that cannot be examined is omitted.

    `copy_directory` is created for the first content that does not fit in memory. If that cannot take a copy,
    the hidden `fallback_directory` in `notebook_directory` does.
    """

    def __init__(self, copy_directory: str, notebook_directory: str) -> None:
        self._copy_directory = copy_directory
        self.fallback_directory = os.path.join(
            notebook_directory, TEMPORARY_PREFIX + os.path.basename(copy_directory)
        )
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
            elif stat.S_ISREG(status.st_mode):
                try:
                    entry.copy_path = self._copy_file(path, self._copy_directory)
                except OSError:
                    entry.copy_path = self._copy_file(path, self.fallback_directory)

    def _copy_file(self, path: str, directory: str) -> str:
        """Return the path of a private copy of `path`. Raises OSError."""
        os.makedirs(directory, 0o700, exist_ok=True)
        descriptor, copy_path = tempfile.mkstemp(f"-{os.path.basename(path)[-48:]}", "previous-", directory)
        try:
            with open(descriptor, "wb") as copy, open_preserving_locks(path) as file:
                shutil.copyfileobj(file, copy, _COPY_BLOCK_SIZE)
        except OSError:
            os.unlink(copy_path)
            raise
        return copy_path

    def _reserve_memory(self, size: int) -> bool:
        with self._lock:
            max_size = min(MAX_CONTENT_SIZE, MAX_TOTAL_SIZE - self._total_size)
            if size > max_size or self._content_count == MAX_CONTENT_COUNT:
                return False
            self._total_size += size
            self._content_count += 1
            return True
