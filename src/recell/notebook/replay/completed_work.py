"""Keeping a run that goes back to an earlier cell from repeating its side effects.

The index does not list a cell that runs every time, so a new process would execute it again, and append to a
file or send a request twice. The run therefore has that process restore its completed cells.

Some cells have to execute again all the same: those from the cell that the run goes back to, and those that
left something in the old process. Their appends and those of their tasks are undone first, and the entries
that they changed are rolled back (file_rollback.py). Other side effects cannot be undone.
"""

import contextlib
import os
import shutil
import stat
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from io import BytesIO

import msgspec
from msgspec.structs import replace

from recell.formats.checkpoint import IndexedEntry
from recell.formats.content import get_digest
from recell.formats.entry import Entry
from recell.formats.file_locks import open_preserving_locks
from recell.formats.merkle import hash_stream
from recell.formats.trace import EffectKind, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.notebook.cell_index import SavedCell
from recell.notebook.dependencies import resolve_reads
from recell.notebook.records import CellRecord
from recell.notebook.replay.file_rollback import EntryChange, FileRollback
from recell.notebook.state import State
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.signatures import get_signature, get_signature_size, read_entry_version
from recell.tracing.locations.paths import is_covered
from recell.tracing.outputs.previous_entries import MAX_TOTAL_SIZE
from recell.tracing.recording.access_log import AccessLog, PreviousEntry

# The volatile reasons that leave nothing in the process. Any other cell executes again.
_EXTERNAL_KINDS = (VolatileKind.EXTERNAL_ACCESS, VolatileKind.MODIFIED_FILE, VolatileKind.CHANGED_INPUT)
# Stands for a version that another process wrote. It equals no signature.
_FOREIGN_VERSION = b"foreign"


class FileUpdate(msgspec.Struct):
    """The cell at `index` updated `path`, which had `signature` and `digest`. An absent file has neither.

    `previous` has the earlier content, if it was captured and no other process was seen to write the file.
    """

    index: int
    path: str
    signature: bytes
    digest: bytes
    previous: PreviousEntry | None = None


class CompletedCell(msgspec.Struct):
    """A SavedCell whose contents are all stored."""

    record: CellRecord
    entry: Entry
    index_entries: list[IndexedEntry]


class CompletedWork(msgspec.Struct):
    """`cells` has the steps of the previous process by index, and `updates` those of the run in order.

    `signatures` has the signature of each updated file as the run left it. `replaced_inputs` has, by
    index, the files that an executed cell read and then replaced or removed. `entry_changes` has, by
    physical path and then by index, the changes of directory entries.
    """

    cells: dict[int, CompletedCell] = {}
    updates: list[FileUpdate] = []
    signatures: dict[str, bytes] = {}
    replaced_inputs: dict[int, list[str]] = {}
    entry_changes: dict[str, dict[int, EntryChange]] = {}

    def add_cell(self, index: int, cell: SavedCell) -> None:
        self.cells[index] = CompletedCell(cell.record, cell.entry, cell.index_entries)

    def find_cell(self, index: int, code: bytes, state: State) -> SavedCell | None:
        """Return the completed execution of `code` at `index`, if it can follow `state` without executing."""
        cell = self.cells.get(index)
        if cell is None or cell.record.code != code or _depends_on_process(cell.record):
            return None
        expected = cell.record.dependencies
        if resolve_reads(state, [item.read for item in expected]) != expected:
            return None
        return SavedCell(cell.record, cell.entry, cell.index_entries)

    def has_updated_files(self, index: int) -> bool:
        """Return whether the cell at `index` updated a file in place, which a replay would do again."""
        return any(update.index == index for update in self.updates)

    def record_updates(self, index: int, log: AccessLog, task_updates: Sequence[FileUpdate] = ()) -> None:
        """Is called when the cell at `index`, whose accesses are in `log`, has ended."""
        paths = list_replaced_paths(log)
        subjects = (item.subject for item in log.inputs if paths and item.kind is ObservationKind.FILE)
        self.replaced_inputs[index] = [path for path in subjects if is_covered(path, paths)]
        updates = [
            FileUpdate(index, path, *log.versions_before_update.get(path, (b"", b"")))
            for path in log.modified_in_place
            if path in log.opened_for_update  # Otherwise the handle is an earlier cell's.
        ]
        self._attach_previous_entries(updates, log)
        # Of concurrent appends, the first found the smallest file.
        ordered = sorted([*updates, *task_updates], key=lambda item: (_get_size(item), item.digest))
        earliest = {item.path: item for item in reversed(ordered)}
        for path, update in earliest.items():
            if self.signatures.get(path) != update.signature:  # What another writer added has to stay.
                if any(item.path == path for item in self.updates):
                    update.previous = None  # Restoring it would not undo those earlier updates.
                self.updates = [item for item in self.updates if item.path != path]
            self.updates.append(update)
        self.record_versions({*earliest, *log.modified_in_place, *log.logged_texts})
        if updates:
            from recell.tracing.outputs.close_watch import find_overwritten_paths

            shared_paths = find_overwritten_paths(log, [item.path for item in task_updates])
            for update in updates:
                if os.path.realpath(update.path) in shared_paths:
                    self.signatures[update.path] = _FOREIGN_VERSION

    def _attach_previous_entries(self, updates: list[FileUpdate], log: AccessLog) -> None:
        """Give `updates` their earlier contents from `log`, up to MAX_TOTAL_SIZE per run."""
        if not log.entries_before_update:
            return
        from recell.tracing.outputs.close_watch import find_overwritten_paths

        # A writer that still has the file open has caused no close event.
        closed_paths = _select_closed_paths({os.path.realpath(item.path) for item in updates})
        private_paths = closed_paths.intersection(log.closed_versions) - find_overwritten_paths(log, ())
        total_size = sum(item.previous.size for item in self.updates if item.previous)
        for update in updates:
            entry, path = log.entries_before_update.get(update.path), os.path.realpath(update.path)
            if entry and path in private_paths and total_size + entry.size <= MAX_TOTAL_SIZE:
                update.previous = entry
                total_size += entry.size

    def record_versions(self, paths: Iterable[str]) -> None:
        """Record that this run has made the present version of each of `paths` by an update in place."""
        for path in paths:
            self.signatures[path] = read_entry_version(os.path.realpath(path))
            if changes := self.entry_changes.get(os.path.realpath(path)):
                change = changes[max(changes)]
                change.version, change.is_published = self.signatures[path], False

    def has_uncaptured_removals(self) -> bool:
        """Return whether the run has moved or removed an earlier file or tree whose content it lacks."""
        for changes in filter(None, self.entry_changes.values()):
            entry = changes[min(changes)].previous
            is_uncaptured = entry.is_incomplete or (stat.S_ISREG(entry.mode) and entry.content is None)
            if is_uncaptured and not changes[max(changes)].version:
                return True
        return False

    def plan_rollback(self, first_index: int) -> FileRollback:
        """Return the plan that undoes the `entry_changes` of the cells from `first_index` on.

        It is empty if one of their updates cannot be undone. Other files may belong to that update, as do a
        write-ahead log, a backup, and the outputs that a database lists as complete.
        """
        merged = {}
        for path, changes in self.entry_changes.items():
            if indices := [index for index in changes if index >= first_index]:
                merged[path] = replace(changes[max(indices)], previous=changes[min(indices)].previous)
        rollback = FileRollback(merged | self._list_restorable_updates(first_index, merged))
        updates = self._list_remaining_updates(first_index, rollback)
        # A file that a later cell replaced or removed no longer has the update.
        if all(
            _has_previous_prefix(update)
            for update in updates
            if max(self.entry_changes.get(os.path.realpath(update.path), ()), default=0) <= update.index
            and os.path.isfile(update.path)
        ):
            return rollback
        return FileRollback({})

    def _list_restorable_updates(
        self, first_index: int, changes: dict[str, EntryChange]
    ) -> dict[str, EntryChange]:
        """Return the files outside `changes` whose updates only their earlier content can undo.

        A process that has such a file open, as a database connection does, may have cached its pages.
        """
        updates = [item for item in self.updates if item.index >= first_index]
        excluded_paths = {os.path.realpath(item.path) for item in updates if not item.previous}.union(changes)
        earliest = {os.path.realpath(item.path): item for item in reversed(updates)}
        closed_paths = _select_closed_paths(earliest.keys() - excluded_paths)
        return {
            path: EntryChange(update.previous, self.signatures[update.path], is_published=False)
            for path, update in earliest.items()
            if update.previous
            and path in closed_paths
            and find_device_mount(update.previous.inode[0]).is_local
            and not _has_previous_prefix(update)
        }

    def _list_remaining_updates(self, first_index: int, rollback: FileRollback) -> list[FileUpdate]:
        """Return the first update of each file from `first_index` on, unless `rollback` undoes it."""
        earliest = {item.path: item for item in reversed(self.updates) if item.index >= first_index}
        return [
            update
            for update in earliest.values()
            if (path := os.path.realpath(update.path)) not in rollback.paths
            or min((index for index in self.entry_changes.get(path, ()) if index >= first_index), default=0)
            > update.index
        ]

    def prepare_execution(self, index: int) -> list[str]:
        """Discard the work that a second execution of the cell at `index` invalidates. Return notices."""
        cell = self.cells.pop(index, None)
        is_isolated = cell and _depends_on_process(cell.record) and not cell.entry.effects
        if cell is None or (is_isolated and not self.has_updated_files(index)):
            return []
        return self.discard_cells(index)

    def discard_cells(self, first_index: int) -> list[str]:
        """Drop the cells from `first_index` on and undo their changes. Return notices. Raises OSError."""
        self.cells = {index: cell for index, cell in self.cells.items() if index < first_index}
        self.replaced_inputs = {key: item for key, item in self.replaced_inputs.items() if key < first_index}
        rollback = self.plan_rollback(first_index)
        updates = self._list_remaining_updates(first_index, rollback)
        updated_paths = {item.path for item in self.updates if item.index >= first_index}
        self.updates = [item for item in self.updates if item.index < first_index]
        backup_directory = rollback.restore_entries()
        for path in updated_paths:
            if (physical_path := os.path.realpath(path)) in rollback.paths:
                self.signatures[path] = read_entry_version(physical_path)
        notices = list(self._undo_updates(updates))
        rollback.remove_directories()
        self.entry_changes = {
            path: {index: item for index, item in changes.items() if index < first_index}
            for path, changes in self.entry_changes.items()
        }
        self.record_versions(filter(self.entry_changes.get, rollback.paths))
        if backup_directory:
            notices.append(
                f"The cells from {first_index} on run again, so their files were moved to {backup_directory}"
            )
        return notices

    def _undo_updates(self, updates: list[FileUpdate]) -> Iterator[str]:
        for update in updates:
            backup_path = None
            with contextlib.suppress(OSError):
                backup_path = _undo_append(update, self.signatures.pop(update.path, b""))
                if backup_path:
                    self.record_versions([update.path])
            yield f"Cell {update.index} executes again, " + (
                f"so what this run appended to {update.path} was moved to {backup_path}"
                if backup_path
                else f"and its first update of {update.path} cannot be undone"
            )


def _select_closed_paths(paths: set[str]) -> set[str]:
    """Return those of the physical `paths` that no process has open."""
    import psutil

    from recell.tracing.outputs.close_watch import is_file_closed

    # Closing a descriptor of a file would release this process's POSIX locks on it.
    own_paths = {item.path for item in (psutil.Process().open_files() if paths else ())}
    return set(filter(is_file_closed, paths - own_paths))


def list_replaced_paths(log: AccessLog) -> set[str]:
    """Return the files that the work of `log` wrote whole, and the trees that it removed."""
    return {write.path for write in log.writes if write.kind is not EffectKind.MAKE_DIRECTORY}


def _get_size(update: FileUpdate) -> int:
    """Return the size of the file before `update`, or -1 if it was absent."""
    return get_signature_size(update.signature) if update.signature else -1


def _depends_on_process(record: CellRecord) -> bool:
    return any(reason.task_names or reason.kind not in _EXTERNAL_KINDS for reason in record.volatile_reasons)


def _has_previous_prefix(update: FileUpdate) -> bool:
    """Return whether the file is known to start with the content that it had before `update`."""
    if update.signature and not update.digest:
        return False
    with contextlib.suppress(OSError), open_preserving_locks(update.path) as file:
        size = _get_size(update)
        return size <= 0 or get_digest(hash_stream(BytesIO(file.read(size)))) == update.digest
    return False


def _undo_append(update: FileUpdate, expected_signature: bytes) -> str | None:
    """Return the file to its state before `update`, if it only grew and still has `expected_signature`.

    Another process may have appended while the cell ran, so the bytes are kept, at the returned path.
    """
    if not _has_previous_prefix(update):
        return None
    with open(update.path, "r+b") as file:
        size = file.seek(max(_get_size(update), 0))
        with tempfile.NamedTemporaryFile(prefix="recell-append-", delete=False) as backup:
            shutil.copyfileobj(file, backup)
        if get_signature(os.fstat(file.fileno())) != expected_signature:
            os.unlink(backup.name)
            return None
        if update.signature:
            file.truncate(size)
        else:
            os.unlink(update.path)
    return backup.name
