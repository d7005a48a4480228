"""Records, cell by cell, what `recell run` has to undo if it goes back to an earlier cell."""

import contextlib
import functools
import os
from collections.abc import Callable, Collection, Iterable, Iterator

from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.replay.completed_work import CompletedWork
from recell.notebook.replay.file_rollback import EntryChange
from recell.notebook.temporary_directories import is_removed_at_exit
from recell.tracing.files.signatures import read_entry_version
from recell.tracing.locations.paths import is_utf8
from recell.tracing.outputs.log_files import get_log_sizes, truncate_log
from recell.tracing.outputs.previous_entries import PreviousEntries
from recell.tracing.outputs.publisher import change_listeners
from recell.tracing.outputs.trees import map_requests
from recell.tracing.recording.access_log import AccessLog, PreviousEntry
from recell.tracing.scope import state

# The limit of the previous contents that one run keeps in memory.
MAX_RETAINED_SIZE = 256 * 2**20


class FileJournal:
    """Fills the `entry_changes` of `work`."""

    def __init__(self, work: CompletedWork) -> None:
        self._work = work
        # What the publications since the last cell replaced, and the versions that they left.
        self._published = PreviousEntries(), dict[str, bytes]()
        self._retained_size = 0
        # By index, the result of `get_log_sizes` after the cell.
        self._log_sizes: dict[int, dict[str, tuple[int, int]]] = {}

    @contextlib.contextmanager
    def record_changes(self) -> Iterator[None]:
        """Make the tracer and the publisher capture the entries that they are about to change."""
        was_capturing, state.captures_previous_entries = state.captures_previous_entries, True
        change_listeners.append(self._capture_destinations)
        try:
            yield
        finally:
            change_listeners.remove(self._capture_destinations)
            state.captures_previous_entries = was_capturing

    def finish_cell(self, index: int, log: AccessLog | None = None) -> None:
        """Attribute the changes of `log`, and those published since the last call, to the cell at `index`."""
        (captured, published_versions), self._published = self._published, (PreviousEntries(), {})
        published, own = captured.entries.copy(), _list_own_entries(log) if log else {}
        entries = published | own
        for path in published.keys() & own.keys():
            entries[path] = min(published[path], own[path], key=lambda entry: entry.capture_time)
        for parent, name in map(os.path.split, log.unstaged_creations if log else []):
            entries.setdefault(os.path.join(os.path.realpath(parent), name), PreviousEntry())
        paths = [
            path
            for path in entries
            if path in own or path in self._work.signatures or path not in published_versions
        ]
        versions = published_versions | dict(zip(paths, map_requests(read_entry_version, paths), strict=True))
        for path, entry in entries.items():
            if not entry.mode and is_removed_at_exit(path):  # Its finalizer may run at any time.
                continue
            if self._retained_size + entry.size > MAX_RETAINED_SIZE:
                entry.content = None
            self._retained_size += len(entry.content or b"")
            changes = self._work.entry_changes.setdefault(path, {})
            previous = changes[index].previous if index in changes else entry
            changes[index] = EntryChange(
                previous, versions[path], versions[path] == published_versions.get(path)
            )
        self._log_sizes[index] = get_log_sizes()

    def truncate_logs(self, first_index: int) -> list[str]:
        """Remove what cells from `first_index` on logged through earlier cells' handlers. Return notices."""
        sizes: dict[str, tuple[int, int]] = {}
        for index in sorted(self._log_sizes, reverse=True):
            if index >= first_index - 1:
                sizes |= self._log_sizes.pop(index) if index >= first_index else self._log_sizes[index]
        notices, present_sizes = [], get_log_sizes()
        for path, (size, logged_size) in sizes.items():
            if path in present_sizes and present_sizes[path][1] == logged_size:
                continue
            if truncate_log(path, size, logged_size):
                self._work.record_versions([path])
            else:
                notices.append(f"The lines that this run logged to {path} cannot be undone, and may repeat")
        return notices

    def _capture_destinations(
        self, paths: Iterable[str], new_directories: Collection[str]
    ) -> Callable[[], None]:
        published, versions = self._published
        resolve_directory = functools.cache(os.path.realpath)
        physical_paths = []
        for path in (*new_directories, *paths):
            parent, name = os.path.split(path)
            if is_utf8(physical_path := os.path.join(resolve_directory(parent), name)):
                physical_paths.append(physical_path)
                if path in new_directories or parent in new_directories:
                    published.entries.setdefault(physical_path, PreviousEntry())
        map_requests(published.capture_entry, physical_paths)
        return lambda: versions.update(
            zip(physical_paths, map_requests(read_entry_version, physical_paths), strict=True)
        )


def _list_own_entries(log: AccessLog) -> dict[str, PreviousEntry]:
    """An open lock file or write-ahead log is shared with other processes, so it has to stay."""
    open_paths = {
        os.path.realpath(path)
        for path in log.transient_paths
        if VolatileReason(path, VolatileKind.OPEN_FILE) in log.volatile_reasons
    }
    return {path: entry for path, entry in log.previous_entries.items() if path not in open_paths}
