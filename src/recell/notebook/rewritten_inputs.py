"""Owns the copies of the inputs that a run rewrites. A run that stops instead of going back keeps them."""

import contextlib
import fcntl
import os
import shutil
import stat
import tempfile

import msgspec

from recell.cluster.embedded import get_home_directory
from recell.formats.content import get_size
from recell.formats.digest import hash_parts
from recell.formats.errors import ContentMissingError
from recell.formats.trace import EffectKind, View
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.tracing.files.states import TEMPORARY_PREFIX, get_status
from recell.tracing.outputs.input_backups import (
    LOG_NAME,
    VIEW_NAME,
    InputBackups,
    get_runs_directory,
)
from recell.tracing.outputs.kept_files import (
    COPIES_NAME,
    OUTPUTS_NAME,
    find_writable_ancestor,
    list_linked_trees,
    remove_run_directory,
)


class RewrittenInputs:
    """A run holds a lock on its log. The next run removes the directories that killed runs have left."""

    def __init__(self, sequence: CellSequence) -> None:
        self._session = sequence.session
        self._home = get_home_directory()
        self._files = sequence.files
        self._restored_cells: list[SavedCell] = []
        self._logged_cell_count = 0

    def add_restored_step(self, step: Step) -> None:
        self._restored_cells.append(step.cell)

    def prepare_execution(self) -> None:
        """Log the inputs of the restored cells. The supervisor and the resolver log all others."""
        with contextlib.suppress(OSError, ContentMissingError):
            backups = InputBackups.current = InputBackups.current or self._create_backups()
            cells = self._restored_cells[self._logged_cell_count :]
            self._logged_cell_count += len(cells)
            contents = [cell.entry.observations for cell in cells if cell.entry.observations]
            for table in self._session.file_view.files.tables.load_tables(self._session.store, contents):
                backups.add_record(table.frame)
            if cells and any(cell.record.may_be_replayed() for cell in self._restored_cells):
                self._write_outputs(backups.directory)

    def keep_copies(self) -> None:
        """Move the copies to the backup directory, or to a visible one on their file system, and say so."""
        if (backups := InputBackups.current) is None:
            return
        name = f"rewritten-{os.urandom(4).hex()}"
        destinations = {f"{backups.directory}/{COPIES_NAME}": str(self._home / "backups" / name)}
        for tree in list_linked_trees(backups.directory):
            destinations[tree] = os.path.join(os.path.dirname(tree), f"recell-{name}")
        if _is_own_directory(shared := backups.shared_directory):
            destinations[f"{shared}/{COPIES_NAME}"] = os.path.join(
                os.path.dirname(shared), f"recell-{name}-tasks"
            )
            for tree in list_linked_trees(shared):
                destinations[tree] = os.path.join(os.path.dirname(tree), f"recell-{name}-tasks")
        for source in filter(os.path.isdir, destinations):
            os.makedirs(os.path.dirname(directory := destinations[source]), 0o700, exist_ok=True)
            os.chmod(shutil.move(source, directory), 0o700)
            self._session.notify(
                f"The previous content of the inputs that this run replaced or removed is in {directory}, "
                "under their absolute paths"
            )

    def discard_copies(self) -> None:
        if backups := InputBackups.current:
            InputBackups.current = None
            backups.log.close()
            remove_run_directory(backups.directory)
            _remove_unused_copies(backups.shared_directory, os.path.dirname(backups.directory))

    def _write_outputs(self, directory: str) -> None:
        """The store has the outputs of the restored cells, so large ones are not kept."""
        effects = self._files.load_effects(self._restored_cells)
        outputs = [(item.path, get_size(item.content)) for item in effects if item.kind is EffectKind.WRITE]
        with open(partial_path := f"{directory}/{OUTPUTS_NAME}.partial", "wb") as file:
            file.write(msgspec.msgpack.encode(outputs))
        os.rename(partial_path, f"{directory}/{OUTPUTS_NAME}")

    def _create_backups(self) -> InputBackups:
        view = self._session.file_view.get_last_view()
        parent = get_runs_directory(str(self._home), view.directory)
        os.makedirs(parent, 0o700, exist_ok=True)
        for name in os.listdir(parent):
            with contextlib.suppress(OSError), open(f"{parent}/{name}/{LOG_NAME}", "rb+") as log:
                if os.fstat(log.fileno()).st_size:  # A run locks its log before it writes to it.
                    fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    remove_run_directory(f"{parent}/{name}")
        # Tasks share the notebook's file system. The path is constant, so that runs share task groups.
        ancestor = find_writable_ancestor(f"{view.directory}/{VIEW_NAME}", os.stat(view.directory).st_dev)
        digest = hash_parts(os.fsencode(parent), b"%d" % os.geteuid())
        shared_directory = os.path.join(ancestor, f"{TEMPORARY_PREFIX}inputs-{digest[:8].hex()}")
        _remove_unused_copies(shared_directory, parent)
        directory = tempfile.mkdtemp(dir=parent)
        roots = View(view.directory, "", view.roots, environ={"HOME": view.environ.get("HOME", "/")})
        with open(f"{directory}/{VIEW_NAME}", "wb") as file:
            file.write(msgspec.msgpack.encode(roots))
        backups = InputBackups(directory)
        backups.shared_directory = shared_directory
        with contextlib.suppress(OSError):
            fcntl.flock(backups.log, fcntl.LOCK_EX)
        backups.add_record(b"")
        return backups


def _is_own_directory(path: str) -> bool:
    status = get_status(path, follow_symlinks=False)
    return status is not None and stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()


def _remove_unused_copies(shared_directory: str, runs_directory: str) -> None:
    """Concurrent runs in one directory have the same `shared_directory`."""
    with contextlib.suppress(OSError):
        if _is_own_directory(shared_directory) and not os.listdir(runs_directory):
            remove_run_directory(shared_directory)
