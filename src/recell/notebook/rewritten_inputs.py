"""Owns the copies of the inputs that a run rewrites. A run that stops instead of going back keeps them."""

import contextlib
import fcntl
import os
import shutil
import tempfile

import msgspec

from recell.cluster.embedded import get_home_directory
from recell.formats.content import Content
from recell.formats.errors import ContentMissingError
from recell.formats.trace import View
from recell.notebook.cell_sequence import CellSequence, Step
from recell.tracing.outputs.input_backups import (
    COPIES_NAME,
    LOG_NAME,
    VIEW_NAME,
    InputBackups,
    get_runs_directory,
)


class RewrittenInputs:
    """A run holds a lock on its log. The next run removes the directories that killed runs have left."""

    def __init__(self, sequence: CellSequence) -> None:
        self._session = sequence.session
        self._home = get_home_directory()
        self._restored_observations: list[Content] = []

    def add_restored_step(self, step: Step) -> None:
        self._restored_observations += filter(None, [step.cell.entry.observations])

    def prepare_execution(self) -> None:
        """Log the inputs of the restored cells. The supervisor and the resolver log all others."""
        with contextlib.suppress(OSError, ContentMissingError):
            backups = InputBackups.current = InputBackups.current or self._create_backups()
            contents, self._restored_observations = self._restored_observations, []
            for frames in self._session.store.get(contents) if contents else ():
                backups.add_record(frames[0])

    def keep_copies(self) -> None:
        """Move the copies to the backup directory, and tell the user."""
        if (backups := InputBackups.current) and os.path.isdir(f"{backups.directory}/{COPIES_NAME}"):
            directory = self._home / "backups" / f"rewritten-{os.urandom(4).hex()}"
            directory.parent.mkdir(0o700, exist_ok=True)
            os.chmod(shutil.move(f"{backups.directory}/{COPIES_NAME}", directory), 0o700)
            self._session.notify(
                f"The previous content of the inputs that this run replaced or removed is in {directory}, "
                "under their absolute paths"
            )

    def discard_copies(self) -> None:
        if backups := InputBackups.current:
            InputBackups.current = None
            backups.log.close()
            shutil.rmtree(backups.directory, ignore_errors=True)

    def _create_backups(self) -> InputBackups:
        view = self._session.file_view.get_last_view()
        parent = get_runs_directory(str(self._home), view.directory)
        os.makedirs(parent, 0o700, exist_ok=True)
        for name in os.listdir(parent):
            with contextlib.suppress(OSError), open(f"{parent}/{name}/{LOG_NAME}", "rb+") as log:
                if os.fstat(log.fileno()).st_size:  # A run locks its log before it writes to it.
                    fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    shutil.rmtree(f"{parent}/{name}")
        directory = tempfile.mkdtemp(dir=parent)
        roots = View(view.directory, "", view.roots, environ={"HOME": view.environ.get("HOME", "/")})
        with open(f"{directory}/{VIEW_NAME}", "wb") as file:
            file.write(msgspec.msgpack.encode(roots))
        backups = InputBackups(directory)
        with contextlib.suppress(OSError):
            fcntl.flock(backups.log, fcntl.LOCK_EX)
        backups.add_record(b"")
        return backups
