"""Removing the engine's temporary entries, which listings hide from the work."""

import contextlib
import os
import shutil

from recell.tracing.files.states import TEMPORARY_PREFIX, list_directory


def remove_hidden_entries(directory: str) -> None:
    """Delete what listings hide in `directory`, which the work takes for empty and is about to remove."""
    names = [name for name in list_directory(directory) if name.startswith(TEMPORARY_PREFIX)]
    for name in names:
        shutil.rmtree(f"{directory}/{name}", ignore_errors=True)
        with contextlib.suppress(OSError):
            os.unlink(f"{directory}/{name}")
