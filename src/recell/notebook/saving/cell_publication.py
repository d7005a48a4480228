"""Saving an executed cell, and finding the winner if another kernel saved the same cell first (P3).

The rival may have read other variables and inputs, because a cell can be nondeterministic. Its entry then has
another key, and the earlier read set has precedence. Each kernel looks for the other after it has published,
so at least one sees the other, and race_verdicts.py decides between them.
"""

import itertools
from contextlib import AbstractContextManager

from recell.client.session import Session
from recell.formats.checkpoint import IndexedEntry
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
        self._unsaved_trees = cell.unsaved_trees
        self._lookup = lookup or index.lookups.get(record.code, Lookup(State(), [], set()))
        self._own = build_candidate(record, entry)
        self._is_published = False

    def save_cell(self, is_background: bool = False) -> SavedCell:
        """Store the cell's contents, index it unless it is volatile, and return the winner.

        If `is_background`, this may raise UndecidedRaceError. The main thread then calls it again.
        """
        record, own = self._record, SavedCell(self._record, self._entry)
        self._session.store.put_trees(self._unsaved_trees)
        self._unsaved_trees.clear()
        self._session.require_contents(self._entry)
        winner = own if record.volatile_reasons else self._publish_cell(is_background)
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
            other_variants = self._index.fetch_reads_variants(code) - {reads_entry.variant}
            candidates = self._list_candidates(other_variants, is_background)
            if winner := self._find_winner(candidates, is_background):
                return winner
        while True:
            reads_entries, entries, *_ = self._index.publish_entries(self._list_entries())
            self._is_published = True
            variants = set(
                itertools.takewhile(reads_entry.variant.__ne__, (item.variant for item in reads_entries))
            )
            own_candidates = [
                create_candidate(code, reads_entry, self._own.cell.fingerprint, item) for item in entries
            ]
            earlier_candidates = self._list_candidates(variants, is_background)
            winner = self._find_winner(earlier_candidates + own_candidates, is_background)
            if winner and winner.record is self._record:
                if variants and not propose_verdict(self._session, self._own.cell, has_won=True):
                    earlier_candidates = self._list_candidates(variants, is_background)
                    return self._find_winner(earlier_candidates, is_background) or winner
                return self._find_decided_rival({*variants, reads_entry.variant}, is_background) or winner
            if not winner:
                continue
            is_earlier = any(item.cell.entry == winner.entry for item in earlier_candidates)
            # A third kernel may have restored this cell before the rival arrived.
            if (
                is_earlier
                and any(item.cell == self._own.cell for item in own_candidates)
                and propose_verdict(self._session, self._own.cell, has_won=False)
            ):
                return SavedCell(self._record, self._entry, self._list_entries())
            return winner

    def _find_decided_rival(self, checked_variants: set[bytes], is_background: bool) -> SavedCell | None:
        """Withdraw this cell for a rival under a later read set, if that has already taken itself to win."""
        variants = self._index.fetch_reads_variants(self._record.code) - checked_variants
        for candidate in self._list_candidates(variants, is_background):
            rival = self._find_winner([candidate], is_background)
            if rival and propose_verdict(self._session, candidate.cell, has_won=False):
                self._index.discard_entries(self._list_entries()[1:])
                return rival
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
