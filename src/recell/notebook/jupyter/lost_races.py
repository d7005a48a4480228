"""Adopting another kernel's result for a cell that returned before its tasks, and so before it was saved."""

import collections
import contextlib

from recell.notebook.cell_index import Lookup, SavedCell
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.dependencies import resolve_reads
from recell.notebook.saving.cell_publication import CellPublication, UndecidedRaceError


class LostRaces:
    """The steps of `sequence` whose cell another kernel may have saved first."""

    def __init__(self, sequence: CellSequence) -> None:
        self._sequence = sequence
        self._races = collections.deque[tuple[Step, CellPublication]]()

    def save_step(self, step: Step, cell: SavedCell, lookup: Lookup) -> None:
        """Save `cell`, which executed after `lookup`, as that of `step`, on a background thread."""
        publication = self._sequence.prepare_save(cell, lookup)
        with contextlib.suppress(UndecidedRaceError):
            if (winner := publication.save_cell(is_background=True)).record is cell.record:
                step.cell = winner
                return
        step.cell = cell
        self._races.append((step, publication))

    def adopt_winners(self) -> bool:
        """Decide the races, on the main thread between cells. Return whether the state changed."""
        state = self._sequence.state
        while self._races:
            step, publication = self._races.popleft()
            winner = publication.save_cell()
            if _describe_changes(winner) == _describe_changes(step.cell):
                step.cell = winner
            elif any(step is other for other in self._sequence.steps):
                self._replace_step(step, winner)
        return self._sequence.state is not state

    def _replace_step(self, step: Step, winner: SavedCell) -> None:
        """Restore `winner` as running its cell again would, unless that would discard later changes."""
        sequence, origin, names = self._sequence, step.origin, winner.record.list_written_names()
        reads = [item.read for item in winner.record.dependencies]
        is_current = resolve_reads(sequence.state, reads) == resolve_reads(step.state, reads) and all(
            sequence.state.bindings.get(name) is step.state.bindings.get(name) for name in names
        )
        if is_current:
            adopted = sequence.adopt_cell(origin.index, origin.source, winner)
            adopted.document, adopted.cell_id = step.document, step.cell_id
        sequence.emit_notice(
            f"Another kernel saved a different result of cell [{origin.index}] first. "
            f"{'It replaces the one of this kernel. ' * is_current}%recell update applies it to all cells."
        )


def _describe_changes(cell: SavedCell) -> object:
    """Return what later cells can see of `cell`."""
    record = cell.record
    return (
        [group.compute_identity() for group in record.groups],
        record.deleted_names,
        record.settings,
        cell.entry.effects,
    )
