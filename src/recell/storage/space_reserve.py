"""A file that holds disk space for the coordinator, because readers too must register a session there."""

import contextlib
import os
import shutil
from pathlib import Path

RESERVE_NAME = "coordinator.reserve"
# Twice the size at which SQLite reuses its write-ahead log.
RESERVE_SIZE = 8 << 20

_RELEASE_THRESHOLD = 1 << 20
_CREATION_THRESHOLD = 8 * RESERVE_SIZE


def adjust_space_reserve(
    directory: Path, name: str = RESERVE_NAME, size: int = RESERVE_SIZE, *, may_release: bool = True
) -> None:
    """Resize the file `name` to `size` if space is ample. With `may_release`, delete it on a full disk."""
    path = directory / name
    with contextlib.suppress(OSError):
        free_size = shutil.disk_usage(directory).free
        if may_release and free_size < _RELEASE_THRESHOLD:
            path.unlink()
        elif free_size > _CREATION_THRESHOLD and not (
            path.exists() and size <= path.stat().st_size <= 2 * size
        ):
            _resize_in_place(path, size)


def _resize_in_place(path: Path, size: int) -> None:
    """Keep the first `size` bytes allocated, because another program may take any that are freed."""
    path.touch()
    with open(path, "r+b") as file:
        file.write(bytes(max(0, size - file.seek(0, os.SEEK_END))))
        file.truncate(size)
