"""Chooses where one attempt keeps its written files, and notices if they were damaged there.

The worker's TMPDIR is the first choice, because every operation on a shared file system is a round trip, and
a service account may have no permission at the destination. But TMPDIR is often small. If it has little room,
or was full recently, the files go to a handoff directory beside the first of them. An attempt whose area
fills up is abandoned, and the client submits it again with `View.staging_directory` set to its destination.
"""

import collections
import contextlib
import functools
import os
import time
from collections.abc import Iterable

from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.outputs.free_space import (
    SAMPLE_INTERVAL,
    SpaceMonitor,
    is_over_quota,
    may_be_truncated,
    measure_free_space,
)
from recell.tracing.outputs.handoff import create_entry, find_existing_parent, hash_path, remove_entries

MIN_LOCAL_FREE_SIZE = 2**30
# Seconds for which TMPDIR is avoided after it was full.
AVOIDANCE_DURATION = 3600.0

_MAX_REMEMBERED_ENTRIES = 65536

_get_monitor = functools.cache(SpaceMonitor)
# In a supervisor: its latest areas outside TMPDIR. The worker has removed all but the last few.
_moved_entries = collections.deque[str](maxlen=_MAX_REMEMBERED_ENTRIES)
# In a task process: the final `directory` of the task that has just returned, by the initial one.
moved_directories: dict[str, str] = {}


class StagingArea:
    """Staged directories mirror their paths below `directory`. Other entries have it as a name prefix.

    `directory` changes in `open` if the area is not in TMPDIR.
    `failure` says why the staged files cannot be trusted.
    """

    def __init__(self, directory: str, required_parent: str = "") -> None:
        self.directory = directory
        self.failure = ""
        self._parent = os.path.dirname(directory)
        self._required_parent = required_parent
        self._open_time: float | None = None
        self._monitor: SpaceMonitor | None = None
        self._paths: dict[str, None] = {}

    def open(self, first_path: str) -> None:
        """Choose the location, unless that was done. `first_path` is about to be staged."""
        if self._open_time is not None:
            return
        self._open_time = time.monotonic()
        monitor = _get_monitor(self._parent)
        if parent := self._required_parent or self._choose_parent(first_path, monitor):
            with contextlib.suppress(OSError):
                self._move_to(parent, first_path)
                return
        self._monitor = monitor
        monitor.add_user(self)
        self._check_parent()

    def allocate_file(self, path: str) -> str:
        """Return the location for a file at `path` whose parent is not staged. It needs no directory."""
        location = f"{self.directory}-{hash_path(path)}"
        self._paths[location] = None
        return location

    def allocate_directory(self, path: str) -> str:
        """Return the location for a directory at `path` whose parent is not staged."""
        self._paths[self.directory] = None
        with contextlib.suppress(FileExistsError):  # Unlike `makedirs`, this fails if the area was revoked.
            os.mkdir(self.directory, 0o700)
        os.makedirs(self.directory + os.path.dirname(path), exist_ok=True)
        return self.directory + path

    def check_space(self, file_sizes: Iterable[int]) -> None:
        """Record a failure if the area has been full, before files of `file_sizes` are freed or saved."""
        if self._open_time is None or self.failure:
            return
        if self._monitor:
            self._check_parent()  # Only in TMPDIR: the task itself may remove any other parent.
            is_full = not self._monitor.take_sample() or self._monitor.last_full_time >= self._open_time
        else:
            is_full = not measure_free_space(self._parent)
        may_be_cut = any(map(may_be_truncated, file_sizes))
        if is_full or (may_be_cut and is_over_quota(self.directory + ".probe")):
            self.record_failure("ran out of space")
            time.sleep(5 * SAMPLE_INTERVAL)

    def record_failure(self, predicate: str) -> None:
        """`predicate` completes the sentence "The staging directory ..."."""
        self.failure = self.failure or f"staging directory in {self._parent} {predicate}"
        if self._monitor:
            self._monitor.last_full_time = time.monotonic()

    def close(self) -> list[str]:
        """Stop watching the free space, and return the paths whose removal discards the area."""
        if self._monitor:
            self._monitor.remove_user(self)
        return list(reversed(self._paths))

    def _check_parent(self) -> None:
        if not os.path.isdir(self._parent):
            self.record_failure("was removed")

    def _choose_parent(self, path: str, monitor: SpaceMonitor) -> str:
        if not os.path.isdir(self._parent):  # A cleanup of TMPDIR has removed it.
            return find_existing_parent(path)
        free_size = monitor.take_sample()
        was_full = time.monotonic() - monitor.last_full_time < AVOIDANCE_DURATION
        if free_size >= MIN_LOCAL_FREE_SIZE and not was_full:
            return ""
        parent = find_existing_parent(path)
        is_other_volume = os.stat(parent).st_dev != os.stat(self._parent).st_dev
        return parent if is_other_volume and measure_free_space(parent) > free_size else ""

    def _move_to(self, parent: str, first_path: str) -> None:
        entry = create_entry(os.path.realpath(parent), first_path, lambda path: os.mkdir(path, 0o700))
        self._paths[entry] = None
        _moved_entries.append(entry)
        self.directory, self._parent = entry + "/files", parent


def find_staged_file(directory: str, path: str) -> str | None:
    """In a task process, return the location of the physical `path` in the area created with `directory`."""
    directory = moved_directories.get(directory, directory)
    if location := next(filter(os.path.exists, (f"{directory}-{hash_path(path)}", directory + path)), None):
        return location
    # While the task runs, only its supervisor knows whether the area has moved.
    with contextlib.suppress(OSError):
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            location = os.readlink(f"/proc/self/fd/{descriptor}")
        finally:
            os.close(descriptor)
    return location if location and TEMPORARY_PREFIX in location else None


def remove_staging_root(root: str) -> None:
    """Remove the directory `root`, and the areas of this process that were moved elsewhere."""
    remove_entries([*_moved_entries, root])
