"""Removing the engine's temporary entries, which listings hide from the work."""

import contextlib
import errno
import os
import posix
import shutil

from recell.tracing.files.states import TEMPORARY_PREFIX, list_directory


def remove_directory(path: str) -> None:
    """Remove `path` with any files in transit. It stays if another entry has arrived since it was listed."""
    for _ in range(2):
        try:
            return posix.rmdir(path)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                raise
        remove_hidden_entries(path)


def remove_hidden_entries(directory: str) -> None:
    """Delete what listings hide in `directory`, which the work takes for empty and is about to remove."""
    names = [name for name in list_directory(directory) if name.startswith(TEMPORARY_PREFIX)]
    for name in names:
        shutil.rmtree(f"{directory}/{name}", ignore_errors=True)
        with contextlib.suppress(OSError):
            os.unlink(f"{directory}/{name}")
