"""Owns the copies of the inputs that a run rewrites. A run that stops instead of going back keeps them."""

import contextlib
import fcntl
import os
import shutil
import stat
import tempfile
from pathlib import Path

import msgspec

from recell.cluster.embedded import get_home_directory
from recell.formats.content import get_size
from recell.formats.digest import hash_parts
from recell.formats.errors import ContentMissingError
from recell.formats.trace import EffectKind, View
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.dependencies import join_phrases
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status, list_directory
from recell.tracing.outputs.backups import sync_copies
from recell.tracing.outputs.input_backups import (
    COMPLETE_NAME,
    LOG_NAME,
    VIEW_NAME,
    InputBackups,
    get_runs_directory,
    open_input_backups,
)
from recell.tracing.outputs.kept_files import (
    COPIES_NAME,
    OUTPUTS_NAME,
    create_private_directory,
    find_writable_ancestor,
    list_linked_trees,
    remove_run_directory,
)

MAX_LISTED_FILES = 20
# Follows the shared directory's path, for the runs that RECELL_HOME has no space for.
_RUNS_SUFFIX = "-runs"


class RewrittenInputs:
    """A run holds a lock on its log. The next run removes the directories that killed runs have left.

    `directory` is that of the run's previous process, or "".
    """

    def __init__(self, sequence: CellSequence, directory: str) -> None:
        self._session = sequence.session
        self._home = get_home_directory()
        self._files = sequence.files
        self._restored_cells: list[SavedCell] = []
        self._logged_cell_count = 0
        self._failure = ""
        for backups in open_input_backups(filter(None, [directory])):
            _lock_log(backups)
            InputBackups.current = backups
        if directory and not InputBackups.current:
            self._failure = f"another run removed {directory}"

    def add_restored_step(self, step: Step) -> None:
        self._restored_cells.append(step.cell)

    def prepare_execution(self) -> str:
        """Log the inputs of the restored cells, and return the run's directory, or "" if it has none.

        The supervisor and the resolver log all other inputs.
        """
        if (backups := InputBackups.current or self._create_backups()) is None:
            return ""
        InputBackups.current, cells = backups, self._restored_cells[self._logged_cell_count :]
        self._logged_cell_count += len(cells)
        try:
            if cells and any(cell.record.may_be_replayed() for cell in self._restored_cells):
                self._write_outputs(backups.directory)
            contents = [cell.entry.observations for cell in cells if cell.entry.observations]
            for table in self._session.file_view.files.tables.load_tables(self._session.store, contents):
                backups.add_record(table.frame)
        except (OSError, ContentMissingError):
            backups.mark_incomplete()
        return backups.directory

    def keep_copies(self) -> None:
        """Move the copies to the backup directory, or to a visible one on their file system, and say so."""
        backups = InputBackups.current
        if backups and not backups.is_complete():
            self._failure = f"{backups.directory} could not be written"
        if self._failure:
            self._session.notify(
                f"Some inputs that this run replaced or removed may have no copy: {self._failure}"
            )
        if backups is None:
            return
        name = f"rewritten-{os.urandom(4).hex()}"
        parent = os.path.dirname(backups.shared_directory)
        is_in_home = backups.directory.startswith(f"{self._home}/")
        destination = (
            f"{self._home}/backups/{name}" if is_in_home else f"{self._session.directory}/recell-{name}"
        )
        destinations = {f"{backups.directory}/{COPIES_NAME}": destination}
        for tree in list_linked_trees(backups.directory):
            destinations[tree] = os.path.join(os.path.dirname(tree), f"recell-{name}-linked")
        if _is_own_directory(shared := backups.shared_directory):
            destinations[f"{shared}/{COPIES_NAME}"] = f"{parent}/recell-{name}-tasks"
            for tree in list_linked_trees(shared):
                destinations[tree] = os.path.join(os.path.dirname(tree), f"recell-{name}-tasks-linked")
        self._report_unkept_files(backups.list_unkept_files())
        for source in filter(os.path.isdir, destinations):
            try:
                os.makedirs(os.path.dirname(directory := destinations[source]), 0o700, exist_ok=True)
                os.chmod(shutil.move(source, directory), 0o700)
            except OSError:  # Without its log, the directory is not taken for that of a killed run.
                InputBackups.current, directory = None, source
                Path(backups.directory, LOG_NAME).unlink(missing_ok=True)
            paths = [f"{root}/{name}" for root, _, names in os.walk(directory) for name in names]
            with contextlib.suppress(OSError):  # A copy that is not durable yet is still worth naming.
                sync_copies(paths, os.path.dirname(directory))
            self._session.notify(
                f"The previous content of the inputs that this run replaced or removed is in {directory}, "
                "under their absolute paths"
            )

    def discard_copies(self) -> None:
        if backups := InputBackups.current:
            InputBackups.current = None
            backups.log.close()
            remove_run_directory(backups.directory)
            _remove_unused_copies(backups.shared_directory, self._get_runs_directory())

    def _report_unkept_files(self, sizes: dict[str, int | None]) -> None:
        if appends := [f"{path} had {size:,} bytes" for path, size in sizes.items() if size is not None]:
            self._session.notify(
                f"Before this run appended to it, {join_phrases(appends, limit=MAX_LISTED_FILES)}"
            )
        if paths := [path for path, size in sizes.items() if size is None]:
            self._session.notify(
                "For lack of space, or beyond the limit on copies, the previous content was not kept of "
                + join_phrases(paths, limit=MAX_LISTED_FILES)
            )

    def _get_runs_directory(self) -> str:
        return get_runs_directory(str(self._home), self._session.directory)

    def _write_outputs(self, directory: str) -> None:
        """The store has the outputs of the restored cells, so large ones are not kept."""
        effects = self._files.load_effects(self._restored_cells)
        outputs = [(item.path, get_size(item.content)) for item in effects if item.kind is EffectKind.WRITE]
        with open(partial_path := f"{directory}/{OUTPUTS_NAME}.partial", "wb") as file:
            file.write(msgspec.msgpack.encode(outputs))
        os.rename(partial_path, f"{directory}/{OUTPUTS_NAME}")

    def _create_backups(self) -> InputBackups | None:
        """The run's directory is in RECELL_HOME, or else on the notebook's file system."""
        view, parent = self._session.file_view.get_last_view(), self._get_runs_directory()
        try:
            # Tasks share the notebook's file system. The path is constant, so that runs share task groups.
            ancestor = find_writable_ancestor(f"{view.directory}/{VIEW_NAME}", os.stat(view.directory).st_dev)
            digest = hash_parts(os.fsencode(parent), b"%d" % os.geteuid())
            shared_directory = os.path.join(ancestor, f"{TEMPORARY_PREFIX}inputs-{digest[:8].hex()}")
            for directory in (parent, shared_directory + _RUNS_SUFFIX):
                _remove_killed_runs(directory)
            _remove_unused_copies(shared_directory, parent)
            environ = {"HOME": view.environ.get("HOME", "/")}
            roots = View(
                view.directory, "", view.roots, environ=environ, kept_files_directory=shared_directory
            )
            with contextlib.suppress(OSError):
                os.makedirs(parent, 0o700, exist_ok=True)
                return _create_run_directory(parent, roots)
            create_private_directory(shared_directory + _RUNS_SUFFIX)
            return _create_run_directory(shared_directory + _RUNS_SUFFIX, roots)
        except OSError as error:
            self._failure = str(error)
            return None


def _create_run_directory(parent: str, roots: View) -> InputBackups:
    directory = tempfile.mkdtemp(dir=parent)
    try:
        Path(directory, VIEW_NAME).write_bytes(msgspec.msgpack.encode(roots))
        Path(directory, COMPLETE_NAME).touch()
        _lock_log(backups := InputBackups(directory))
    except OSError:
        remove_run_directory(directory)
        raise
    backups.add_record(b"")
    return backups


def _lock_log(backups: InputBackups) -> None:
    with contextlib.suppress(OSError):  # On a file system without locks, no other run gets one either.
        fcntl.flock(backups.log, fcntl.LOCK_SH)


def _remove_killed_runs(parent: str) -> None:
    for name in os.listdir(parent) if _is_own_directory(parent) else ():
        with contextlib.suppress(OSError), open(f"{parent}/{name}/{LOG_NAME}", "rb+") as log:
            if os.fstat(log.fileno()).st_size:  # A run locks its log before it writes to it.
                fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
                remove_run_directory(f"{parent}/{name}")


def _is_own_directory(path: str) -> bool:
    status = get_status(path, follow_symlinks=False)
    return status is not None and stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()


def _remove_unused_copies(shared_directory: str, runs_directory: str) -> None:
    """Concurrent runs in one directory have the same `shared_directory`."""
    with contextlib.suppress(OSError):
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(shared_directory + _RUNS_SUFFIX)
        if _is_own_directory(shared_directory) and not list_directory(runs_directory):
            remove_run_directory(shared_directory)
