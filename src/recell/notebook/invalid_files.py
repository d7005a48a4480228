"""Undoes the file changes of a cell that lacked an input of an import. A later run would use them."""

import contextlib
import functools
import os
import shutil
from collections.abc import Callable, Collection, Iterable

from recell.client.session import get_session
from recell.cluster.embedded import get_home_directory
from recell.formats.trace import EffectKind, ObservationKind
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.file_rollback import EntryChange, FileRollback
from recell.notebook.temporary_directories import is_removed_at_exit
from recell.tracing.files.signatures import read_entry_version
from recell.tracing.locations.paths import is_covered, is_utf8, iterate_ancestors
from recell.tracing.outputs.close_watch import is_file_open
from recell.tracing.outputs.previous_entries import PreviousEntries
from recell.tracing.outputs.publisher import change_listeners
from recell.tracing.outputs.trees import map_requests
from recell.tracing.recording.access_log import AccessLog, PreviousEntry
from recell.tracing.scope import state

_SQLITE_HEADER = b"SQLite format 3\0"


class CellFileChanges(contextlib.ExitStack):
    """Captures what one cell and its tasks change, from its construction until it is closed."""

    def __init__(self) -> None:
        super().__init__()
        self._directory = str(get_home_directory() / "backups" / f"discarded-{os.urandom(4).hex()}")
        # By physical path, what the publications of tasks replaced, and the versions that they left.
        self._published = PreviousEntries(self._directory, get_session().directory)
        self._published_versions: dict[str, bytes] = {}
        self.callback(setattr, state, "previous_entry_directory", state.previous_entry_directory)
        state.previous_entry_directory = self._directory
        change_listeners.append(self._capture_destinations)
        self.callback(change_listeners.remove, self._capture_destinations)

    def undo_changes(self, log: AccessLog, task_paths: Iterable[str]) -> str | None:
        """Undo the changes of `log` and to `task_paths`. Return the backup directory, if it was needed.

        Raises OSError.
        """
        directory, fallback = self._directory, self._published.fallback_directory
        if os.path.isdir(fallback):  # RECELL_HOME has no space for the invalid files either.
            directory = os.path.join(os.path.dirname(fallback), f"recell-{os.path.basename(directory)}")
        rollback = FileRollback(self._list_changes(log, task_paths), directory)
        rollback.restore_entries()
        rollback.remove_unrestored_files(_list_rewritten_files(log))
        rollback.remove_directories()
        for path in (self._directory, fallback):
            with contextlib.suppress(OSError):
                os.rmdir(path)
        return directory if os.path.isdir(directory) else None

    def accept_changes(self) -> None:
        """Remove the copies of the replaced files, instead of `undo_changes`."""
        for directory in (self._directory, self._published.fallback_directory):
            shutil.rmtree(directory, ignore_errors=True)

    def _list_changes(self, log: AccessLog, task_paths: Iterable[str]) -> dict[str, EntryChange]:
        """In a kernel, the tasks of earlier cells may have published other files meanwhile."""
        trees = {
            os.path.join(os.path.realpath(parent), name) for parent, name in map(os.path.split, task_paths)
        }
        parents = {parent for path in trees for parent in iterate_ancestors(path)}
        entries = {
            path: entry
            for path, entry in self._published.entries.copy().items()
            if path in log.previous_entries or path in parents or is_covered(path, trees)
        }
        own_entries = _list_own_entries(log)
        for path, entry in own_entries.items():
            entries[path] = min(entries.get(path, entry), entry, key=lambda item: item.capture_time)
        paths = [path for path in entries if path in own_entries or path not in self._published_versions]
        versions = self._published_versions | _read_versions(paths)
        return {
            path: EntryChange(entry, versions[path])
            for path, entry in entries.items()
            if entry.mode or not is_removed_at_exit(path)  # Its finalizer may run at any time.
        }

    def _capture_destinations(
        self, paths: Iterable[str], new_directories: Collection[str]
    ) -> Callable[[], None]:
        resolve_directory = functools.cache(os.path.realpath)
        physical_paths = []
        for path in (*new_directories, *paths):
            parent, name = os.path.split(path)
            if is_utf8(physical_path := os.path.join(resolve_directory(parent), name)):
                physical_paths.append(physical_path)
                if path in new_directories or parent in new_directories:
                    self._published.entries.setdefault(physical_path, PreviousEntry())
        map_requests(self._published.capture_entry, physical_paths)
        return lambda: self._published_versions.update(_read_versions(physical_paths))


def _read_versions(paths: list[str]) -> dict[str, bytes]:
    return dict(zip(paths, map_requests(read_entry_version, paths), strict=True))


def _list_own_entries(log: AccessLog) -> dict[str, PreviousEntry]:
    """An open lock file or write-ahead log is shared with other processes, so it has to stay.

    So does an updated file that any process has open, or a database, whose journal may not match its past.
    """
    open_paths = {
        os.path.realpath(path)
        for path in log.transient_paths
        if VolatileReason(path, VolatileKind.OPEN_FILE) in log.volatile_reasons
    }
    for path in log.previous_entries.keys() & map(os.path.realpath, log.modified_in_place):
        content = log.previous_entries[path].content
        is_database = content is None or content.startswith(_SQLITE_HEADER)
        if is_database or path in log.overwritten_paths or is_file_open(path):
            open_paths.add(path)
    return {path: entry for path, entry in log.previous_entries.items() if path not in open_paths}


def _list_rewritten_files(log: AccessLog) -> set[str]:
    """Return the physical paths of the files that `log` wrote whole, and neither read nor updated."""
    written = (item.path for item in log.writes if item.kind is EffectKind.WRITE)
    read = (item.subject for item in log.inputs if item.kind is ObservationKind.FILE)
    return set(map(os.path.realpath, written)) - set(map(os.path.realpath, [*read, *log.opened_for_update]))
