"""Detects that a file system was full while work wrote to it.

The tracer does not see the results of `write`, and programs often ignore them, so a file that a full disk
truncated looks like any other. Its disk can be examined instead. One look at the end is not enough: when
several tasks fill a disk together, the first to finish frees its files before the others are examined. So a
thread samples the free space while files are staged, and whoever finds the disk full waits, before it frees
anything, until the threads of other processes have taken a sample too. An unrelated program that fills the
disk and frees it again between two samples goes unnoticed.
"""

import errno
import math
import os
import posix
import threading
import time

from recell.tracing.outputs.handoff import remove_entries

SAMPLE_INTERVAL = 0.02
# A file system refuses writes a little before its last block is used.
_MAX_UNUSABLE_SIZE = 4 * 2**20
_PROBE_SIZE = 64 * 1024
_IDLE_TIMEOUT = 1.0
_SECTOR_SIZE = 512
_MIN_PROBED_SIZE = 2**20


def measure_free_space(path: str) -> float:
    """Return the bytes that can be written at `path`: 0 if none, and infinity if that is unknown."""
    try:
        status = posix.statvfs(path)
    except OSError:
        return math.inf
    if not status.f_blocks:
        return math.inf
    if status.f_files and not status.f_ffree:
        return 0
    free_size = status.f_frsize * (status.f_bavail if posix.geteuid() else status.f_bfree)
    unusable_size = min(_MAX_UNUSABLE_SIZE, status.f_frsize * status.f_blocks // 100)
    if not status.f_bavail:  # ext4 keeps up to 2% or 4,096 clusters even from root.
        unusable_size += status.f_frsize * min(4096, status.f_blocks // 40)
    return max(free_size - unusable_size, 0)


def may_be_truncated(file_size: int) -> bool:
    """A quota truncates a sequentially written file at a block boundary. Large files are always suspect."""
    return file_size % _SECTOR_SIZE == 0 or file_size >= _MIN_PROBED_SIZE


def is_over_quota(probe_path: str) -> bool:
    """Return whether a new file at `probe_path` cannot be written. `statvfs` does not report quotas."""
    try:
        with open(probe_path, "wb") as file:
            file.write(os.urandom(_PROBE_SIZE))
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    finally:
        remove_entries([probe_path])
    return False


class SpaceMonitor:
    """Samples the file system of `directory` while it has `users`. `last_full_time` is monotonic."""

    def __init__(self, directory: str, interval: float = SAMPLE_INTERVAL) -> None:
        self.last_full_time = -math.inf
        self._directory, self._interval = directory, interval
        self._users: set[object] = set()
        self._last_use_time = 0.0
        self._is_needed = threading.Event()
        threading.Thread(target=self._sample_forever, daemon=True).start()

    def add_user(self, user: object) -> None:
        self._users.add(user)
        self._last_use_time = time.monotonic()
        if not self._is_needed.is_set():
            self._is_needed.set()

    def remove_user(self, user: object) -> None:
        self._users.discard(user)

    def take_sample(self) -> float:
        free_size = measure_free_space(self._directory)
        if not free_size:
            self.last_full_time = time.monotonic()
        return free_size

    def _sample_forever(self) -> None:
        while self._is_needed.wait():
            self._is_needed.clear()
            while self._users or time.monotonic() - self._last_use_time < _IDLE_TIMEOUT:
                time.sleep(self._interval)
                self.take_sample()
