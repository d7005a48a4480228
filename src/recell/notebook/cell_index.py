"""The two-phase lookup of cells.

The CELL_READS key of a cell's source lists the sets of reads that its executions made. Evaluating a
set against the present state gives a CELL key, whose entries differ only in their observed inputs.
The cost of a lookup is therefore independent of how many values an upstream variable has had.
"""

import itertools
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from recell.client.session import Session
from recell.formats.checkpoint import IndexedEntry
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import SHARED_NAMESPACE, Entry, EntryKind, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record, load_record, load_records
from recell.formats.trace import Observation
from recell.notebook.dependencies import resolve_reads
from recell.notebook.records import (
    CellRecord,
    Dependency,
    compute_cell_fingerprint,
    compute_rebase_fingerprint,
)
from recell.notebook.state import State

ReadSet = tuple[Entry, list[Dependency]]


@dataclass
class SavedCell:
    """A cell record with its entry. `index_entries` find it, and are empty for a volatile cell.

    `unsaved_trees` must be stored before a checkpoint references the entry.
    """

    record: CellRecord
    entry: Entry
    index_entries: list[IndexedEntry] = field(default_factory=list)
    unsaved_trees: list[ContentTree] = field(default_factory=list)


@dataclass
class Miss:
    """`examples` are the dependencies of earlier executions of the same source.

    `changed_inputs` is not empty if one of them had the same dependencies. `rebase_candidate` is an
    execution that differs only in the aliases of the variables that it read.
    """

    examples: list[list[Dependency]] = field(default_factory=list)
    changed_inputs: list[Observation] = field(default_factory=list)
    rebase_candidate: SavedCell | None = None
    reason: str = ""


LOST_RESULTS = "saved results were lost or invalidated"


def create_unindexed_cell(record: CellRecord) -> SavedCell:
    """Return a cell with no inputs and no effects, whose `record` is not stored yet."""
    tree = build_tree(record.encode())
    return SavedCell(record, Entry(b"", tree.content), unsaved_trees=[tree])


def build_reads_tree(record: CellRecord) -> ContentTree:
    """Return the result of the CELL_READS entry that finds `record`."""
    return build_tree(encode_record(record.dependencies))


class CellIndex:
    """Consults the session's namespace before the shared one, and publishes to the former.

    Changes to the paths in `pending_paths` are not counted, for a caller that does not install effects.
    """

    def __init__(self, session: Session) -> None:
        self.pending_paths: set[str] = set()
        self.used_assumptions: set[Observation] = set()
        self._session = session
        # The state and the read sets of the last lookup of each source.
        self._lookups: dict[Digest, tuple[State, list[ReadSet]]] = {}
        self._prefetched: dict[Digest, list[ReadSet]] = {}

    def prefetch_read_sets(self, codes: Sequence[Digest]) -> None:
        """Do the first phase for several cells in one batch."""
        self._prefetched = dict(zip(codes, self._fetch_read_sets(codes), strict=True))

    def find_cell(self, code: Digest, state: State) -> SavedCell | Miss:
        """Return the oldest saved execution of `code` whose dependencies and inputs still hold."""
        prefetched = self._prefetched.pop(code, [])
        outcome = self._match_read_sets(code, state, prefetched)
        # Another kernel may have executed the cell since the prefetch.
        if isinstance(outcome, Miss) and (read_sets := self._fetch_read_sets([code])[0]) != prefetched:
            return self._match_read_sets(code, state, read_sets)
        return outcome

    def publish_cell(self, record: CellRecord, entry: Entry, is_deferred: bool = False) -> SavedCell:
        """Index `entry`, whose contents and reads tree are saved. Return the winner of a race.

        If `is_deferred`, later cells may have run, so only a rival that observed the same inputs can win.
        """
        store, namespace = self._session.store, self._session.namespace
        reads_variant = hash_parts(msgspec.msgpack.encode([item.read for item in record.dependencies]))
        reads_entry = Entry(reads_variant, build_reads_tree(record).content)
        fingerprint = compute_cell_fingerprint(record.code, record.dependencies)
        items = _list_index_entries(record.code, reads_entry, fingerprint, entry)
        if record.inherited_names:
            items.append(
                IndexedEntry(
                    EntryKind.CELL, compute_rebase_fingerprint(record.code, record.dependencies), entry
                )
            )
        # A rival may have read other variables. Files that this execution wrote would falsify its inputs.
        state, read_sets = self._lookups.pop(record.code, (None, []))
        can_validate = not (entry.effects or is_deferred)
        state = state if can_validate else None
        if rival := self._find_rival(record.code, state, read_sets, reads_variant):
            return rival
        reads_entries, entries, *_ = store.publish(
            [(make_key(item.kind, item.fingerprint, namespace), item.entry) for item in items]
        )
        known_variants = {item.variant for item, _ in read_sets}
        if state and any(item.variant not in {reads_variant, *known_variants} for item in reads_entries):
            read_sets = self._fetch_read_sets([record.code])[0]
            earlier_sets = list(itertools.takewhile(lambda item: item[0].variant != reads_variant, read_sets))
            if rival := self._find_rival(record.code, state, earlier_sets, reads_variant):
                return rival
        for winner in entries:
            index_entries = _list_index_entries(record.code, reads_entry, fingerprint, winner)
            if winner == entry:
                return SavedCell(record, entry, index_entries)
            try:
                if winner.variant == entry.variant or (can_validate and not self.find_changed_inputs(winner)):
                    self._require_current_tasks(winner)
                    return self._load_cell(*index_entries)
            except ContentMissingError:
                self.discard_entries(index_entries[1:])
                break
        return self.publish_cell(record, entry, is_deferred)

    def discard_cell(self, cell: SavedCell) -> None:
        fingerprint = compute_rebase_fingerprint(cell.record.code, cell.record.dependencies)
        (candidates,) = self._lookup_entries(EntryKind.CELL, [fingerprint])
        self.discard_entries(IndexedEntry(EntryKind.CELL, fingerprint, entry) for entry in candidates)
        self.discard_entries(item for item in cell.index_entries if item.kind is EntryKind.CELL)

    def discard_entries(self, entries: Iterable[IndexedEntry]) -> None:
        store = self._session.store
        pairs = [
            (make_key(item.kind, item.fingerprint, namespace), item.entry)
            for item in entries
            for namespace in self._list_namespaces()
        ]
        store.run(store.client.discard(pairs))

    def _find_rival(
        self, code: Digest, state: State | None, read_sets: list[ReadSet], own_variant: Digest
    ) -> SavedCell | None:
        other_sets = [item for item in read_sets if item[0].variant != own_variant]
        outcome = self._match_read_sets(code, state, other_sets) if state and other_sets else None
        return outcome if isinstance(outcome, SavedCell) else None

    def _match_read_sets(self, code: Digest, state: State, read_sets: list[ReadSet]) -> SavedCell | Miss:
        self._lookups[code] = state, read_sets
        miss = Miss([example for _, example in read_sets])
        resolved = [resolve_reads(state, (item.read for item in example)) for example in miss.examples]
        exact_fingerprints = [compute_cell_fingerprint(code, dependencies) for dependencies in resolved]
        fingerprints = exact_fingerprints + [compute_rebase_fingerprint(code, item) for item in resolved]
        entry_lists = self._lookup_entries(EntryKind.CELL, fingerprints)
        for (reads_entry, _), fingerprint, entries in zip(
            read_sets * 2, fingerprints, entry_lists, strict=True
        ):
            for entry in entries:
                cell = self._validate_entry(_list_index_entries(code, reads_entry, fingerprint, entry), miss)
                if cell is not None:
                    miss.rebase_candidate = cell
                    return cell if fingerprint in exact_fingerprints else miss
        return miss

    def _validate_entry(self, index_entries: list[IndexedEntry], miss: Miss) -> SavedCell | None:
        """Return the cell of `index_entries` if its inputs are unchanged. Otherwise note why in `miss`."""
        entry = index_entries[-1].entry
        try:
            if changes := self.find_changed_inputs(entry):
                miss.changed_inputs = min(changes, miss.changed_inputs or changes, key=len)
                return None
            self._require_current_tasks(entry)
            return self._load_cell(*index_entries)
        except ContentMissingError:
            self.discard_entries(index_entries[1:])
            miss.reason = LOST_RESULTS
            return None

    def _load_cell(self, reads: IndexedEntry, cell: IndexedEntry) -> SavedCell:
        record = load_record(self._session.store, cell.entry.result, CellRecord)
        # The indexed example previews the values of another execution, which a checkpoint must not hold.
        tree = build_reads_tree(record)
        own_reads = IndexedEntry(reads.kind, reads.fingerprint, Entry(reads.entry.variant, tree.content))
        return SavedCell(record, cell.entry, [own_reads, cell], [tree] if own_reads != reads else [])

    def _require_current_tasks(self, entry: Entry) -> None:
        if self._session.is_superseded(entry.tasks):
            raise ContentMissingError("A task result that the cell used is no longer the saved one")

    def find_changed_inputs(self, entry: Entry) -> list[Observation]:
        validator = self._session.create_validator()
        changes = validator.find_changes(
            load_record(self._session.store, entry.observations, list[Observation])
        )
        if not changes:
            self.used_assumptions |= validator.used_assumptions
        return [item for item in changes if item.subject not in self.pending_paths]

    def _fetch_read_sets(self, codes: Sequence[Digest]) -> list[list[ReadSet]]:
        store = self._session.store
        entry_lists = self._lookup_entries(EntryKind.CELL_READS, codes)
        contents = [entry.result for entries in entry_lists for entry in entries]
        try:
            examples = iter(load_records(store, contents, list[Dependency]))
        except ContentMissingError:
            missing = set(store.find_missing(contents))
            if not missing:
                raise
            self.discard_entries(
                IndexedEntry(EntryKind.CELL_READS, code, entry)
                for code, entries in zip(codes, entry_lists, strict=True)
                for entry in entries
                if entry.result in missing
            )
            return self._fetch_read_sets(codes)
        return [[(entry, next(examples)) for entry in entries] for entries in entry_lists]

    def _lookup_entries(self, kind: EntryKind, fingerprints: Sequence[Digest]) -> list[list[Entry]]:
        keys = [
            make_key(kind, item, namespace) for namespace in self._list_namespaces() for item in fingerprints
        ]
        lists, count = self._session.store.lookup(keys) if keys else [], len(fingerprints)
        return [[entry for entries in lists[index::count] for entry in entries] for index in range(count)]

    def _list_namespaces(self) -> list[str]:
        return list(dict.fromkeys([self._session.namespace, SHARED_NAMESPACE]))


def _list_index_entries(
    code: Digest, reads_entry: Entry, fingerprint: Digest, entry: Entry
) -> list[IndexedEntry]:
    return [
        IndexedEntry(EntryKind.CELL_READS, code, reads_entry),
        IndexedEntry(EntryKind.CELL, fingerprint, entry),
    ]
