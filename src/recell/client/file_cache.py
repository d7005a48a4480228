"""Bounds the size of the directory that holds a user's copies of received Files.

A program may keep the path of a copy for as long as it runs, so a process holds a shared lock on each copy
that it has requested: a task until it ends, and any other process until it exits. Other copies are evicted,
least recently requested first. The locks are bytes of one file, so they need a single descriptor.
"""

import contextlib
import fcntl
import os
import shutil
import threading
from pathlib import Path

from recell.execution.task_context import TaskContext, get_task_context
from recell.formats.digest import hash_parts
from recell.storage.lock_files import open_lock_file

MAX_CACHE_SIZE = 10 << 30
# The cache may use this fraction of the space that is free or its own.
MAX_SPACE_FRACTION = 0.25
# The directory is scanned about this many times while new copies add up to its size limit.
SCANS_PER_TURNOVER = 32

# The kernel searches a file's locks linearly, so copies share this many.
_LOCK_COUNT = 1 << 14


class FileCache:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._mutex = threading.Lock()
        self._descriptor: int | None = None
        self._locked_offsets: set[int] = set()
        self._context: TaskContext | None = None

    def reserve_copy(self, name: str, size: int) -> Path:
        """Return the directory of the copy `name`, after making room for `size` bytes if it is new."""
        path = self.directory / name
        with self._mutex:
            descriptor, offset = self._open_locks(), _get_lock_offset(name)
            fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, offset)
            self._locked_offsets.add(offset)
            # `offset` is uniformly distributed, so no process has to count the bytes since the last scan.
            is_scan_due = offset / _LOCK_COUNT * self._compute_limit(0) < size * SCANS_PER_TURNOVER
            if is_scan_due and not path.exists():
                self._evict_copies(descriptor, size)
            path.mkdir(exist_ok=True)
            os.utime(path)
        return path

    def _open_locks(self) -> int:
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if (context := get_task_context()) is not self._context:
            self._release_copies()  # A task that failed did not run its finalizers.
            self._context = context
            if context:
                context.finalizers.append(self._release_copies)
        if self._descriptor is None:
            self._descriptor = open_lock_file(self.directory.with_suffix(".lock"))
        return self._descriptor

    def _release_copies(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
        self._descriptor, self._locked_offsets = None, set()

    def _compute_limit(self, used_size: int) -> float:
        return min(MAX_CACHE_SIZE, MAX_SPACE_FRACTION * (shutil.disk_usage(self.directory).free + used_size))

    def _evict_copies(self, descriptor: int, added_size: int) -> None:
        copies = []
        for path in self.directory.iterdir():
            with contextlib.suppress(FileNotFoundError):
                copies.append(
                    (path.stat().st_mtime_ns, sum(item.lstat().st_size for item in path.rglob("*")), path)
                )
        used_size = sum(size for _, size, _ in copies)
        excess_size = used_size + added_size - self._compute_limit(used_size)
        for _, size, path in sorted(copies):
            offset = _get_lock_offset(path.name)
            if excess_size > 0 and offset not in self._locked_offsets:
                with contextlib.suppress(BlockingIOError, PermissionError):
                    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
                    shutil.rmtree(path, ignore_errors=True)
                    fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, offset)
                    excess_size -= size


def _get_lock_offset(name: str) -> int:
    return int.from_bytes(hash_parts(os.fsencode(name))) % _LOCK_COUNT
