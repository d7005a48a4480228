"""Attributes the accesses of a cell to the imports during which it made them."""

import time

from recell.tracing.outputs.output_set import OutputSet
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind


class ImportLog:
    """Fills in the fields of `log` about imports.

    An access counts for all local modules in progress, and for the innermost package of each thread. The
    users of an outer package reach that one through the graph of imports.
    """

    def __init__(self, log: AccessLog, outputs: OutputSet) -> None:
        self._log, self._outputs = log, outputs
        # The BEGIN_IMPORT notes without an END_IMPORT, each with its monotonic time.
        self._imports: list[tuple[Note, float]] = []

    def record_note(self, note: Note) -> None:
        if note.kind == NoteKind.BEGIN_IMPORT:
            self._imports.append((note, time.monotonic()))
        elif matches := [
            item for item in self._imports if (item[0].subject, item[0].detail) == (note.subject, note.detail)
        ]:
            self._imports.remove(matches[-1])

    def add_path(self, path: str, is_read: bool = False) -> None:
        if not self._imports:
            return
        innermost_imports = {
            note.detail or note.subject: (note, start_time) for note, start_time in self._imports
        }
        for note, start_time in innermost_imports.values():
            self._log.import_paths.setdefault(note.subject, set()).add(path)
            if self._outputs.change_times.get(path, start_time) < start_time:
                self._log.output_importers.add(note.subject)
            if is_read and not note.detail:
                self._log.import_inputs.add(path)
