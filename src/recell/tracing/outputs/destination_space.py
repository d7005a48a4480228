"""Detects that a cell, which writes its files in place, ran out of space or quota.

As in free_space.py, the file system is examined instead of the results of `write`. It is sampled from the
cell's first write on. It is also examined when the cell ends, and before the cell deletes a file, which could
free the space that the cell lacked. A file whose creation was refused shows by its absence.
"""

import functools
import math
import os
import stat
import time
import weakref
from collections.abc import Callable, Iterable, Mapping

from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status
from recell.tracing.locations.paths import iterate_ancestors
from recell.tracing.outputs.free_space import (
    SAMPLE_INTERVAL,
    SpaceMonitor,
    is_over_quota,
    may_be_truncated,
    measure_free_space,
)

# Deletions less than this many seconds apart, with no open for writing between them, share one check.
_MAX_DELETION_INTERVAL = 0.1
# On a shared file system, each sample is a request to the server.
_SHARED_SAMPLE_INTERVAL = 1.0

_get_monitor = functools.cache(SpaceMonitor)


class DestinationSpace:
    def __init__(self) -> None:
        self._has_written = False
        self._deletion_times: dict[int, float] = {}
        self._shortages: dict[int, str] = {}
        self._directories: set[str] = set()
        # By device: its monitor, the first directory that was written to, and the monotonic time of that.
        self._monitors: dict[int, tuple[SpaceMonitor, str, float]] = {}
        self._local_monitors: list[SpaceMonitor] = []
        self._finalizers: list[Callable[[], object]] = []
        # The monotonic time of the last creation of each physical path that the cell has not removed.
        self._creation_times: dict[str, float] = {}

    def add_write(self, path: str) -> None:
        """Record that the physical `path` is about to be opened for writing."""
        self._has_written = True
        self._deletion_times.clear()
        self.add_creation(path)
        if (directory := os.path.dirname(path)) not in self._directories:
            self._directories.add(directory)
            if (status := get_status(directory)) and status.st_dev not in self._monitors:
                self._start_monitor(status.st_dev, directory)

    def add_creation(self, path: str) -> None:
        self._creation_times[path] = time.monotonic()

    def add_removal(self, path: str) -> None:
        """Record that the physical `path`, which exists, is about to be removed or renamed."""
        self._creation_times.pop(path, None)

    def finish(self, existing_paths: Iterable[str], tree_removal_times: Mapping[str, float]) -> str:
        """Stop sampling. Return why a write may have failed before the cell ended, or ""."""
        for finalizer in self._finalizers:
            finalizer()
        for monitor, directory, start_time in self._monitors.values():
            if monitor.last_full_time >= start_time:
                return _describe_full_disk(directory)
        for path in self._creation_times.keys() - existing_paths:
            removal_times = (tree_removal_times.get(tree, 0.0) for tree in iterate_ancestors(path))
            if max(removal_times, default=0.0) < self._creation_times[path] and not os.path.lexists(path):
                return f"could not create {path}, or another process removed it"
        return ""

    def take_samples(self) -> None:
        """Sample the local file systems that the cell has written to."""
        for monitor in self._local_monitors:
            monitor.take_sample()

    def check_before_deletion(self, path: str, status: os.stat_result) -> None:
        device, size = status.st_dev, status.st_size
        if self._has_written and stat.S_ISREG(status.st_mode) and size and may_be_truncated(size):
            if time.monotonic() - self._deletion_times.get(device, -math.inf) > _MAX_DELETION_INTERVAL:
                self.find_shortage(device, os.path.dirname(path), should_probe=True)
            self._deletion_times[device] = time.monotonic()

    def find_shortage(self, device: int, directory: str, should_probe: bool) -> str:
        """Return why files on `device` may be truncated, or "". Quotas are found only if `should_probe`."""
        if device not in self._shortages:
            if not measure_free_space(directory):
                self._shortages[device] = _describe_full_disk(directory)
            elif should_probe and is_over_quota(f"{directory}/{TEMPORARY_PREFIX}probe-{os.getpid()}"):
                self._shortages[device] = f"wrote to {directory}, where a disk quota is exceeded"
        return self._shortages.get(device, "")

    def _start_monitor(self, device: int, directory: str) -> None:
        interval = SAMPLE_INTERVAL if find_device_mount(device).is_local else _SHARED_SAMPLE_INTERVAL
        mount_point = next(filter(os.path.ismount, (directory, *iterate_ancestors(directory))), "/")
        monitor, user = _get_monitor(mount_point, interval), object()
        self._monitors[device] = monitor, directory, time.monotonic()
        if interval == SAMPLE_INTERVAL:
            self._local_monitors.append(monitor)
        monitor.add_user(user)
        monitor.take_sample()
        self._finalizers.append(weakref.finalize(self, monitor.remove_user, user))


def _describe_full_disk(directory: str) -> str:
    return f"wrote to {directory}, whose file system is full"
