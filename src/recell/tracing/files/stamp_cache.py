"""The stamps that a run remembers, and which of them its own writes invalidate.

A file has many paths, and resolving each remembered one would cost the requests that remembering saves. But a
write to one path can affect another only if the written name is a component of that path, or of the target of
a symbolic link on the way, or if the file has several hard links. So names decide, and doubt forgets
everything.
"""

import contextlib
import fcntl
import os
import posix
import stat
import threading
import time
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from recell.formats.untraced_files import UNTRACED_DESCRIPTOR, stat_untraced
from recell.tracing.files.change_feed import ChangeFeed, FileOpened, PathChanging, PeerContacted, WorkEnded
from recell.tracing.files.record_checks import CheckedRecord

# Fetching this many files of a record costs as much as checking one file again.
LOADED_STAMPS_PER_CHECK = 1024


@dataclass(eq=False)
class DeferredStamps:
    """The stamps of the files of `checked`. `load_stamps` takes those of some paths from its record.

    The last three fields collect what has happened since that check.
    """

    checked: CheckedRecord
    load_stamps: Callable[[list[str]], dict[str, bytes]]
    link_components: set[str]
    missed_count: int = 0
    changed_names: set[str] = field(default_factory=set)
    opened_files: set[tuple[str, bytes]] = field(default_factory=set)


class StampCache:
    """Any thread may use it. `generation` changes whenever a check in progress may have become stale."""

    def __init__(self, feed: ChangeFeed) -> None:
        self.generation = 0
        self._feed = feed
        self._lock = threading.RLock()
        self._stamps: dict[str, bytes] = {}
        # Paths are indexed by name only once trying each written name in each directory has cost as much.
        self._unindexed_paths: list[str] = []
        self._unindexed_directories: set[str] = set()
        self._tried_count = 0
        self._paths_by_name: dict[str, list[str]] = {}
        self._directory_names: set[str] = set()
        self._link_components: set[str] = set()
        # The files that may be open for writing, so that they can change with no further event.
        self._written_names: set[str] = set()
        self._unexamined_writes: list[str] = []
        # On the monotonic clock: when any file may last have changed, and when each written name has.
        self._invalidation_time = 0.0
        self._write_times: dict[str, float] = {}
        # The running cell has a connection, or writes to a file that has several hard links.
        self._may_change_any_file = False
        self._deferred: list[DeferredStamps] = []

    def get_stamps(self) -> dict[str, bytes]:
        """Return the stamps that hold after the writes so far. The caller must not change the result."""
        with self._lock:
            self._apply_events()
            return self._stamps

    def add_stamps(
        self,
        stamps: dict[str, bytes],
        directories: set[str],
        link_components: Collection[str],
        generation: int,
    ) -> None:
        """Remember `stamps`, from a check that began in `generation` and followed `link_components`.

        `directories` has the parent of each path.
        """
        with self._lock:
            self._apply_events()
            self._examine_writes()
            is_aliased = self._may_change_any_file or not self._written_names.isdisjoint(link_components)
            if generation != self.generation or is_aliased:
                return
            if names := self._written_names:
                stamps = {path: item for path, item in stamps.items() if path.rpartition("/")[2] not in names}
            self._stamps.update(stamps)
            self._unindexed_paths += stamps
            self._unindexed_directories |= directories
            self._directory_names.update("/".join(directories).split("/"))
            self._link_components.update(link_components)

    def defer_stamps(self, deferred: DeferredStamps, generation: int) -> None:
        """As `add_stamps`, for a check that began before any write."""
        with self._lock:
            if self.get_unwritten_start_time() is not None and generation == self.generation:
                self._deferred.append(deferred)

    def list_checked_records(self) -> list[tuple[CheckedRecord, set[str] | None]]:
        """Return each with the names that have changed since, or None if those do not say what it proves."""
        with self._lock:
            self._apply_events()
            return [
                (
                    item.checked,
                    None
                    if item.opened_files or item.changed_names & item.link_components
                    else item.changed_names.copy(),
                )
                for item in self._deferred
            ]

    def load_deferred_stamps(self, paths: list[str]) -> None:
        """Add the deferred stamps of `paths`, once checking the paths so far has cost as much as a record."""
        for deferred in self._deferred.copy():
            deferred.missed_count += len(paths)
            if deferred.missed_count * LOADED_STAMPS_PER_CHECK < deferred.checked.plan.file_count:
                continue
            with self._lock:
                self._apply_events()
                opened_files = deferred.opened_files.copy()
            stamps = deferred.load_stamps([*paths, *(path for path, _ in opened_files)])
            directories = {path.rpartition("/")[0] for path in stamps}
            components = deferred.link_components.union("/".join(directories).split("/"))
            with self._lock:
                self._apply_events()
                if deferred not in self._deferred or deferred.opened_files != opened_files:
                    continue
                deferred.opened_files = set()
                if not (names := deferred.changed_names).isdisjoint(components) or not all(
                    stamps.get(path, signature).startswith(signature) for path, signature in opened_files
                ):
                    self._deferred.remove(deferred)
                elif stamps := {
                    path: item for path, item in stamps.items() if path.rpartition("/")[2] not in names
                }:
                    self.add_stamps(stamps, directories, deferred.link_components, self.generation)

    def get_unwritten_start_time(self) -> float | None:
        """As `get_last_change_time` for any names, or None if that depends on them."""
        with self._lock:
            self._apply_events()
            has_writes = self._write_times or self._written_names or self._may_change_any_file
            return None if has_writes else self._invalidation_time

    def get_last_change_time(self, names: Iterable[str]) -> float:
        """Return the time of the last change that a check of the files with `names` has to notice."""
        with self._lock:
            self._apply_events()
            times = self._write_times | dict.fromkeys(self._written_names, time.monotonic())
            if self._may_change_any_file:
                return time.monotonic()
            written = times.keys() & {*names, *self._link_components} if times else ()
            return max([self._invalidation_time, *map(times.__getitem__, written)])

    def discard_stamps(self, paths: Iterable[str]) -> None:
        """Forget exactly `paths`."""
        with self._lock:
            self.generation += 1
            for path in paths:
                self._stamps.pop(path, None)
                for deferred in self._deferred:
                    deferred.changed_names.add(path.rpartition("/")[2])

    def invalidate(self, changed_paths: Iterable[str]) -> None:
        """Forget every stamp that creating, replacing or removing `changed_paths` may affect."""
        names = {path.rpartition("/")[2] for path in changed_paths}
        with self._lock:
            if not (names.isdisjoint(self._directory_names) and names.isdisjoint(self._link_components)):
                self.invalidate_all()
            self.discard_stamps(self._take_named_paths(names))
            for deferred in self._deferred:
                deferred.changed_names |= names

    def record_overwrites(self, paths: Iterable[str]) -> None:
        """Let later checks of `paths` wait for the file times of writes that have just ended."""
        with self._lock:
            self._write_times.update((path.rpartition("/")[2], time.monotonic()) for path in paths)

    def invalidate_all(self) -> None:
        with self._lock:
            self.generation += 1
            self._invalidation_time = time.monotonic()
            self._stamps, self._unindexed_paths, self._paths_by_name = {}, [], {}
            self._deferred = []
            self._unindexed_directories, self._directory_names, self._link_components = set(), set(), set()

    def reset(self, start_time: float) -> None:
        """As `invalidate_all` at `start_time`, between two cells."""
        with self._lock:
            self.invalidate_all()
            self._apply_events()
            self._feed.truncate()
            self._invalidation_time, self._write_times = start_time, {}

    def _apply_events(self) -> None:
        for event in self._feed.take_events():
            match event:
                case PathChanging(path):
                    self._written_names.add(path.rpartition("/")[2])
                    self._unexamined_writes.append(path)
                    self.invalidate([path])
                case FileOpened(path, signature) if not self._stamps.get(path, signature).startswith(
                    signature
                ):
                    self.invalidate_all()  # Somebody is changing the inputs during the run.
                case FileOpened(path, signature):
                    for deferred in self._deferred:
                        deferred.opened_files.add((path, signature))
                case PeerContacted():
                    self._may_change_any_file = True
                    self.invalidate_all()
                case WorkEnded(is_volatile):
                    if self._stamps or self._deferred:
                        self._examine_writes()
                    self._write_times.update(dict.fromkeys(self._written_names, time.monotonic()))
                    is_volatile |= self._may_change_any_file
                    open_paths = _list_open_outputs() if self._written_names else []
                    self._written_names = {path.rpartition("/")[2] for path in open_paths}
                    self._unexamined_writes, self._may_change_any_file = open_paths, False
                    if is_volatile:
                        self.invalidate_all()
        if self._stamps or self._deferred:
            self._examine_writes()

    def _examine_writes(self) -> None:
        while self._unexamined_writes:
            with contextlib.suppress(OSError):
                status = stat_untraced(self._unexamined_writes.pop())
                if stat.S_ISREG(status.st_mode) and status.st_nlink > 1:
                    self._may_change_any_file = True
                    self.invalidate_all()

    def _take_named_paths(self, names: set[str]) -> list[str]:
        """Return at least the remembered paths that end in one of `names`."""
        self._tried_count += len(names) * len(self._unindexed_directories)
        if self._tried_count > len(self._unindexed_paths):
            for path in self._unindexed_paths:
                self._paths_by_name.setdefault(path.rpartition("/")[2], []).append(path)
            self._unindexed_paths, self._unindexed_directories, self._tried_count = [], set(), 0
        paths = [f"{directory}/{name}" for directory in self._unindexed_directories for name in names]
        return paths + [path for name in names for path in self._paths_by_name.pop(name, ())]


def _list_open_outputs() -> list[str]:
    """Return the paths of the files that this process has open for writing."""
    paths = []
    for name in posix.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if fcntl.fcntl(int(name), fcntl.F_GETFL) & os.O_ACCMODE:
                paths.append(posix.readlink(f"/proc/self/fd/{name}", dir_fd=UNTRACED_DESCRIPTOR))
    return paths
