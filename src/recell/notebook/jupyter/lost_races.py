"""Adopting another kernel's result for a cell that returned before its tasks, and so before it was saved."""

import collections
import contextlib

from recell.notebook.cell_index import Lookup, SavedCell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.dependencies import resolve_reads
from recell.notebook.saving.adoption import describe_changes, keep_execution, report_adoption, undo_execution
from recell.notebook.saving.cell_publication import CellPublication, UndecidedRaceError


class LostRaces:
    """The steps of `sequence` whose cell another kernel may have saved first."""

    def __init__(self, sequence: CellSequence) -> None:
        self._sequence = sequence
        self._races = collections.deque[tuple[Step, CellPublication, set[str]]]()

    def save_step(self, step: Step, cell: SavedCell, lookup: Lookup, new_paths: set[str]) -> None:
        """Save `cell` as that of `step`, on a background thread.

        It executed after `lookup`, and created the subjects `new_paths`.
        """
        publication = self._sequence.prepare_save(cell, lookup)
        with contextlib.suppress(UndecidedRaceError):
            if (winner := publication.save_cell(is_background=True)).record is cell.record:
                step.cell = winner
                return
        step.cell = cell
        self._races.append((step, publication, new_paths))

    def adopt_winners(self) -> bool:
        """Decide the races, on the main thread between cells. Return whether the state changed."""
        sequence, state = self._sequence, self._sequence.state
        while self._races:
            step, publication, new_paths = self._races.popleft()
            winner, index = publication.save_cell(), step.origin.index
            if describe_changes(winner) == describe_changes(step.cell):
                step.cell = winner
            elif any(step is other for other in sequence.steps):
                if obstacle := self._find_obstacle(step, winner) or undo_execution(
                    sequence, step.cell, winner, new_paths
                ):
                    step.cell = keep_execution(sequence, index, step.cell, obstacle)
                    continue
                report_adoption(sequence, index, step.cell, winner)
                adopted = sequence.adopt_cell(index, step.origin.source, winner)
                adopted.document, adopted.cell_id = step.document, step.cell_id
        return sequence.state is not state

    def _find_obstacle(self, step: Step, winner: SavedCell) -> str:
        """Return why appending `winner` would not replace all that `step` has done and caused, or ""."""
        state, own, record = self._sequence.state, step.cell.record, winner.record
        if own.outputs != record.outputs:
            return "its output has been shown"
        names = set(record.list_written_names())
        if not (names.issuperset(own.list_written_names()) and own.settings.keys() <= record.settings.keys()):
            return "it changed other variables or settings"
        later_origins = state.list_origins_since(step.state) or []
        has_same_context = own.settings == record.settings and step.cell.entry.effects == winner.entry.effects
        reads = [item.read for item in record.dependencies]
        if later_origins and (
            not has_same_context
            or not names.issubset(own.list_written_names())
            or any(origin.wait_until_saved for origin in later_origins)  # Their reads are not known yet.
            or any(item.origin is step.origin for origin in later_origins for item in origin.list_inputs())
            or any(state.bindings.get(name) is not step.state.bindings.get(name) for name in names)
            or resolve_reads(state, reads) != resolve_reads(step.state, reads)
        ):
            return "cells that ran meanwhile may depend on it"
        return ""
