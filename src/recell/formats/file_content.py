"""The content of a file, for modules that every process imports although few ever hash one."""

import os
from _thread import RLock

# A child that is forked during another thread's import would wait forever for that module's lock.
_import_lock = RLock()


def _replace_lock() -> None:
    global _import_lock
    _import_lock = RLock()


os.register_at_fork(
    before=lambda: _import_lock.acquire(),
    after_in_parent=lambda: _import_lock.release(),
    after_in_child=_replace_lock,
)


def hash_file(path: str) -> bytes:
    """Return the Content that storing the file at `path` would give."""
    with _import_lock:
        from recell.formats.file_locks import open_preserving_locks
        from recell.formats.merkle import hash_stream

    with open_preserving_locks(path) as file:
        return hash_stream(file)
