"""Undoes the file changes of a cell that lacked an input of an import. A later run would use them."""

import contextlib
import os
from collections.abc import Iterable

from msgspec.structs import replace

from recell.formats.trace import EffectKind, ObservationKind
from recell.notebook.replay.completed_work import CompletedWork
from recell.notebook.replay.file_journal import FileJournal
from recell.notebook.replay.file_rollback import FileRollback
from recell.tracing.locations.paths import is_covered, iterate_ancestors
from recell.tracing.recording.access_log import AccessLog


class CellFileChanges(contextlib.ExitStack):
    """Captures what one cell and its tasks change, from its construction until it is closed."""

    def __init__(self) -> None:
        super().__init__()
        self._work = CompletedWork()
        self._journal = FileJournal(self._work)
        self.enter_context(self._journal.record_changes())

    def undo_changes(self, log: AccessLog, task_paths: Iterable[str]) -> str | None:
        """Undo the changes of `log` and to `task_paths`. Return the backup directory, if it was needed.

        In a kernel, the tasks of earlier cells may have published other files meanwhile. Raises OSError.
        """
        self._journal.finish_cell(0, log)
        trees = {
            os.path.join(os.path.realpath(parent), name) for parent, name in map(os.path.split, task_paths)
        }
        parents = {parent for path in trees for parent in iterate_ancestors(path)}
        rollback = FileRollback(
            {
                path: replace(changes[0], is_published=False)  # No checkpoint keeps the published content.
                for path, changes in self._work.entry_changes.items()
                if path in log.previous_entries or path in parents or is_covered(path, trees)
            }
        )
        backup_directory = rollback.restore_entries()
        backup_directory = rollback.remove_unrestored_files(_list_rewritten_files(log)) or backup_directory
        rollback.remove_directories()
        return backup_directory


def _list_rewritten_files(log: AccessLog) -> set[str]:
    """Return the physical paths of the files that `log` wrote whole, and neither read nor updated."""
    written = (item.path for item in log.writes if item.kind is EffectKind.WRITE)
    read = (item.subject for item in log.inputs if item.kind is ObservationKind.FILE)
    return set(map(os.path.realpath, written)) - set(map(os.path.realpath, [*read, *log.opened_for_update]))
