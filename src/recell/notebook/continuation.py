"""Taking the first cells from a checkpoint, whatever has changed since: `--from-cell` and `%recell restore`.

What follows is then no longer the result of a fresh run. A setting marks that state, and each cell that
executes in it depends on the setting, so a plain run never restores such a cell.
"""

import contextlib

from recell.cluster.catalog_messages import NotebookNotFoundError
from recell.fingerprint.input_binding import set_continued_binding
from recell.formats.digest import hash_parts
from recell.formats.errors import ContentMissingError, InvalidInputError
from recell.formats.trace import ObservationKind
from recell.formats.volatility import format_reasons
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.dependencies import describe_changes, join_phrases
from recell.notebook.records import CONTINUED_CHECKPOINT, ContinuationRecord
from recell.notebook.state import State


class Continuation:
    """Restarts `sequence` for the `cells` of `checkpoint` up to `last_index`, by default for all of them."""

    def __init__(self, sequence: CellSequence, checkpoint: StoredCheckpoint, last_index: int | None) -> None:
        from recell.client.recorded_inputs import CheckpointInputs

        checkpoint.report_early_release()
        self.cells = checkpoint.list_cells(last_index)
        self.record = ContinuationRecord(checkpoint.revision, len(self.cells) + 1)
        self._sequence, session = sequence, sequence.session
        if checkpoint.run.namespace:
            session.use_namespace(checkpoint.run.namespace)
        entries = [cell.entry for _, cell in self.cells]
        self._earlier_state = sequence.initial_state
        cells = [(cell.entry, cell.record.volatile_reasons) for _, cell in self.cells]
        session.protect_checkpoint(checkpoint.run)
        self._inputs = CheckpointInputs(session.file_view, checkpoint.run, cells)
        set_continued_binding(self._inputs)
        identity = hash_parts(*(entry.result + entry.variant for entry in entries))
        sequence.initial_state = State(
            settings=self._earlier_state.settings | {CONTINUED_CHECKPOINT: identity}
        )
        sequence.truncate_steps(0)

    def take_next_cell(self, present_source: CellSource | None = None) -> tuple[Step, str]:
        """Append the next cell, and also return how it differs from a fresh run of `present_source`."""
        sequence = self._sequence
        index = len(sequence.steps) + 1
        source, cell = self.cells[index - 1]
        is_edited = present_source is not None and CellSource(source).digest != present_source.syntax_digest
        differences = self._describe_differences(cell, is_edited)
        if differences:
            self.record.differences[index] = differences
        sequence.files.claim_directories(cell)
        step = sequence.adopt_cell(index, source, cell)
        step.is_unchecked, step.origin.inputs = True, self._inputs
        return step, differences

    def close(self) -> None:
        """Return the sequence to an empty state, from which it gives the results of a fresh run again."""
        set_continued_binding(None)
        self._sequence.initial_state = self._earlier_state
        self._sequence.truncate_steps(0)

    def _describe_differences(self, cell: SavedCell, is_edited: bool) -> str:
        sequence = self._sequence
        phrases = ["edited source"] if is_edited else []
        dependencies = (item for item in cell.record.dependencies if item.read.name != CONTINUED_CHECKPOINT)
        if changes := describe_changes(sequence.state, dependencies):
            phrases.append(join_phrases(changes))
        inputs = sequence.index.find_changed_inputs(cell.entry)
        # Thousands of changed files must not hide a changed library.
        for is_file in (False, True):
            if selected := [item for item in inputs if (item.kind is ObservationKind.FILE) == is_file]:
                phrases.append(sequence.describe_inputs(selected))
        return ", ".join(phrases + format_reasons(cell.record.volatile_reasons))


def select_checkpoint(sequence: CellSequence, revision: str | None, first_index: int) -> StoredCheckpoint:
    """Return the checkpoint `revision`, or else the notebook's last with the cells before `first_index`.

    If that was itself continued at or after the cell `first_index`, the result is the one that it came from,
    which also has the saved blocks that only its own later cells computed.
    """
    if revision is not None:
        return find_checkpoint(sequence.session, revision)
    if (checkpoint := sequence.previous_checkpoint) is None:
        raise InvalidInputError(
            "--from-cell needs a checkpoint, and this notebook has none; pass --checkpoint with a name from "
            "`recell list`"
        )
    if (earlier := _find_earlier_checkpoint(sequence, checkpoint, first_index - 1)) is not None:
        sequence.emit_notice(
            f"The last checkpoint ends before cell {first_index - 1}, so the cells before {first_index} are "
            f"taken from {earlier.revision}"
        )
        checkpoint = earlier
    if (origin := checkpoint.notebook.continuation) and first_index <= origin.first_index:
        try:
            return find_checkpoint(sequence.session, origin.checkpoint)
        except NotebookNotFoundError:
            pass
    return checkpoint


def _find_earlier_checkpoint(
    sequence: CellSequence, head: StoredCheckpoint, cell_count: int
) -> StoredCheckpoint | None:
    """If `head` has fewer than `cell_count` cells, return the last checkpoint that has them.

    The search ends at a run that finished, because any before it is of another version of the notebook.
    """
    if len(head.list_notebook_cells()) >= cell_count:
        return None
    session = sequence.session
    for run in session.store.run(session.catalog.get_log(head.run.name)):
        with contextlib.suppress(ContentMissingError):
            checkpoint = StoredCheckpoint(session.store, run)
            if len(checkpoint.list_notebook_cells()) >= cell_count:
                return checkpoint
            if not run.describe_early_end() and checkpoint.notebook.cell_positions is None:
                break
    return None
