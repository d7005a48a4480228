"""Saving an executed cell, and finding the winner if another kernel saved the same cell first (P3).

The rival may have read other variables and inputs, because a cell can be nondeterministic. Its entry then has
another key, and the earlier read set has precedence. Each kernel looks for the other after it has published,
so at least one sees the other, and race_verdicts.py decides between them.
"""

from contextlib import AbstractContextManager

from recell.client.session import Session
from recell.cluster.exchanges import Step
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import Digest
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.notebook.cell_index import (
    Candidate,
    CellIndex,
    Lookup,
    SavedCell,
    build_candidate,
    create_candidate,
    list_rebase_entries,
)
from recell.notebook.process.settings import ProcessSettings
from recell.notebook.race_verdicts import propose_verdict
from recell.notebook.saving.uncontested_save import plan_uncontested_save
from recell.notebook.state import State


class UndecidedRaceError(Exception):
    """A rival has to be checked against the state of the process, which only the main thread can do."""


class CellPublication:
    """Saves `cell`, which executed after `lookup`, by default the last one of its source in `index`."""

    def __init__(
        self,
        session: Session,
        index: CellIndex,
        settings: ProcessSettings,
        cell: SavedCell,
        lookup: Lookup | None,
    ) -> None:
        self._session, self._index, self._settings = session, index, settings
        self._record, self._entry = record, entry = cell.record, cell.entry
        self._cell = cell
        self._lookup = lookup or index.lookups.get(record.code, Lookup(State(), [], set()))
        self._own = build_candidate(record, entry)
        self._is_published = False

    def save_cell(
        self, is_background: bool = False, next_cell: tuple[Digest, State] | None = None
    ) -> SavedCell:
        """Store the cell's contents, index it unless it is volatile, and return the winner.

        If `is_background`, this may raise UndecidedRaceError. The main thread then calls it again.
        `next_cell` has the source and the state of the lookup that follows at once if this cell wins.
        """
        record, own, steps = self._record, SavedCell(self._record, self._entry), []
        if not (record.volatile_reasons or self._is_published):
            steps = plan_uncontested_save(self._session, self._index, self._lookup, self._list_entries())
        held_count = self._index.save_contents(
            self._cell, steps or [Step()], next_cell if steps or record.volatile_reasons else None
        )
        self._cell.unsaved_trees.clear()
        self._is_published |= bool(steps and held_count)
        self._session.require_contents(self._entry)
        if record.volatile_reasons:
            return own
        self._session.file_view.start_record_preload(self._entry.observations)
        if steps and held_count == len(steps):
            self._index.add_example(record.code, (self._own.reads.entry, record.dependencies))
            return SavedCell(record, self._entry, self._list_entries())
        winner = self._publish_cell(is_background)
        # Another kernel's widgets and temporary directories are of no use in this one.
        return (
            own
            if winner.record is not record
            and (record.has_widgets or record.temporary_directories or record.exclusive_directories)
            else winner
        )

    def _publish_cell(self, is_background: bool) -> SavedCell:
        code, reads_entry = self._record.code, self._own.reads.entry
        if not self._is_published:
            # Publishing under an earlier read set would hide a rival that is already in use.
            other_variants = set(self._index.fetch_reads_variants(code)) - {reads_entry.variant}
            candidates = self._list_candidates(other_variants, is_background)
            if self._find_winner(candidates, is_background) and (
                winner := self._decide_race([], is_background)
            ):
                return winner
        while True:
            _, entries, *_ = self._index.publish_entries(self._list_entries())
            self._is_published = True
            own_candidates = [
                create_candidate(code, reads_entry, self._own.cell.fingerprint, item) for item in entries
            ]
            if winner := self._decide_race(own_candidates, is_background):
                return winner

    def _decide_race(self, own_candidates: list[Candidate], is_background: bool) -> SavedCell | None:
        """Return the winner among all read sets, or None if no execution with these inputs is indexed.

        `own_candidates` are what publishing returned for this cell's read set, and are empty before that.
        """
        own_variant = self._own.reads.entry.variant
        known_candidates, lost_candidate = own_candidates, None
        while True:
            variants = self._index.fetch_reads_variants(self._record.code)
            listed_variants = set(variants) - ({own_variant} if own_candidates else set())
            candidates = own_candidates + self._list_candidates(listed_variants, is_background)
            rivals = [
                rival
                for variant in dict.fromkeys([*variants, own_variant])
                if (rival := self._find_rival(candidates, variant, is_background))
            ]
            if not rivals:
                return None
            (first, first_cell), *later = rivals
            # Last to first, so that an execution wins only after all later ones have lost.
            for candidate, cell in reversed(later):
                if propose_verdict(self._session, candidate.cell, has_won=False):
                    if first.cell == self._own.cell:
                        self._index.discard_entries(self._list_entries()[1:])
                    return cell
            # A listing is not atomic, so it shows every rival only of the entries that preceded it.
            if first in known_candidates:
                # A verdict against `first` is due to a rival that has just arrived, or has other inputs.
                if (
                    variants[:1] in ([], [first.reads.entry.variant])
                    or first == lost_candidate
                    or propose_verdict(
                        self._session, first.cell, has_won=True, is_new=first.cell == self._own.cell
                    )
                ):
                    return first_cell
                lost_candidate = first
            known_candidates = candidates

    def _find_rival(
        self, candidates: list[Candidate], reads_variant: bytes, is_background: bool
    ) -> tuple[Candidate, SavedCell] | None:
        """Return the winner among the `candidates` that have `reads_variant`."""
        for candidate in (item for item in candidates if item.reads.entry.variant == reads_variant):
            if cell := self._find_winner([candidate], is_background):
                return candidate, cell
        return None

    def _list_entries(self) -> list[IndexedEntry]:
        return [*self._own, *list_rebase_entries(self._record, self._entry)]

    def _list_candidates(self, reads_variants: set[bytes], is_background: bool) -> list[Candidate]:
        code, read_sets = self._record.code, self._lookup.read_sets
        if not reads_variants <= {item.entry.variant for item in read_sets}:
            with self._use_initial_settings(is_background):
                read_sets = self._index.resolve_read_sets(code, self._lookup.state)
        return self._index.list_candidates(
            code, [item for item in read_sets if item.entry.variant in reads_variants]
        )

    def _find_winner(self, candidates: list[Candidate], is_background: bool) -> SavedCell | None:
        """Return the first of `candidates` that is this cell or a rival. Discard those that are lost."""
        for candidate in candidates:
            if candidate.cell == self._own.cell:
                return SavedCell(self._record, self._entry, self._list_entries())
            try:
                if self._has_same_inputs(candidate.cell.entry, is_background):
                    return self._index.load_cell(candidate)
            except ContentMissingError:
                self._index.discard_entries([candidate.cell])
        return None

    def _has_same_inputs(self, rival: Entry, is_background: bool) -> bool:
        """Return whether the inputs of `rival` held when this cell executed.

        This cell or later ones may have changed inputs since. Its own observations have their earlier state.
        """
        if rival.variant == self._entry.variant:
            return True
        if rival in self._lookup.rejected_entries:
            return False
        with self._use_initial_settings(is_background):
            own_changes, rival_changes = (
                {(item.subject, item.kind, item.state) for item in self._index.find_changed_inputs(entry)}
                for entry in (self._entry, rival)
            )
        # A rival that observed one of these saw its later state.
        subjects = {subject for subject, _, _ in own_changes - rival_changes}
        return rival_changes <= own_changes and subjects.isdisjoint(
            item.subject for item in self._index.load_observations(rival)
        )

    def _use_initial_settings(self, is_background: bool) -> AbstractContextManager[None]:
        if is_background:
            raise UndecidedRaceError
        return self._settings.use_settings(self._lookup.state.settings)
