"""The two-phase lookup of cells.

The CELL_READS key of a cell's source lists the sets of reads that its executions made. Evaluating a
set against the present state gives a CELL key, whose entries differ only in their observed inputs.
The cost of a lookup is therefore independent of how many values an upstream variable has had.
"""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future, wait
from dataclasses import dataclass, field
from types import MappingProxyType
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from recell.client.history import (
    Observer,
    archive_histories,
    expand_histories,
    identify_input,
    replace_changes,
)
from recell.client.session import Session
from recell.cluster.exchanges import Exchange, Findings, Listing, Search, Step
from recell.formats.checkpoint import IndexedEntry
from recell.formats.content import NO_CONTENT, Content, get_roots
from recell.formats.digest import Digest, hash_parts
from recell.formats.entry import (
    DIGEST_ONLY,
    LINK,
    SELECTOR,
    SHARED_NAMESPACE,
    Entry,
    EntryKind,
    Key,
    make_key,
)
from recell.formats.errors import ContentMissingError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record, load_available_records, load_record, load_records
from recell.formats.trace import Effects, Observation, ObservationKind
from recell.notebook.cell_prefetch import fetch_hints, prefetch_outputs
from recell.notebook.cell_source import CELL_VERSION
from recell.notebook.dependencies import describe_changes, resolve_reads
from recell.notebook.omitted_outputs import list_unwritten_paths, select_dependent_observations
from recell.notebook.race_verdicts import propose_verdict
from recell.notebook.records import (
    CellRecord,
    Dependency,
    Read,
    ReadKind,
    compute_cell_fingerprint,
    compute_rebase_fingerprint,
)
from recell.notebook.restored_outputs import has_only_own_outputs, is_absence_observation
from recell.notebook.state import State
from recell.tracing.locations.paths import PathMapper
from recell.tracing.observations.sealed_urls import list_source_files
from recell.tracing.observations.withheld import READER_KINDS

# A CELL_READS entry, with the dependencies of the execution that published it.
Example = tuple[Entry, list[Dependency]]
# What `make_key` needs besides the namespace.
KeyName = tuple[EntryKind, Digest]
# Returns those observations of a record that no longer hold.
ChangeFinder = Callable[[Content], list[Observation]]


class ReadSet(NamedTuple):
    """A CELL_READS `entry`, with the CELL fingerprints that its reads give in one state."""

    entry: Entry
    fingerprint: Digest
    rebase_fingerprint: Digest


class Candidate(NamedTuple):
    """A saved execution whose inputs are not checked yet."""

    reads: IndexedEntry
    cell: IndexedEntry


class Lookup(NamedTuple):
    """The last lookup of a source. `rejected_entries` are those whose inputs had changed.

    `markers` are those that `invalidate` left for the source (saving/forced_execution.py).
    `may_inherit_markers` is False if the notebook had no invalidated position (saving/edited_cells.py).
    `listing` has what the index returned.
    """

    state: State
    read_sets: list[ReadSet]
    rejected_entries: set[Entry]
    markers: Sequence[Entry] = ()
    may_inherit_markers: bool = True
    listing: Mapping[Key, list[Entry]] = MappingProxyType({})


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
# In seconds. After a quicker search, `on_wait` is better spent during the checks that the search starts.
MAX_PROMPT_SEARCH_DURATION = 0.08


def create_unindexed_cell(record: CellRecord) -> SavedCell:
    """Return a cell with no inputs and no effects, whose `record` is not stored yet."""
    record.cell_version = CELL_VERSION
    tree = build_tree(record.encode())
    return SavedCell(record, Entry(b"", tree.content), unsaved_trees=[tree])


def compute_marker_fingerprint(code: Digest) -> Digest:
    return hash_parts(b"invalidated cell", code)


def compute_position_fingerprint(notebook_name: str) -> Digest:
    return hash_parts(b"invalidated positions", notebook_name.encode())


def build_reads_tree(record: CellRecord) -> ContentTree:
    """Return the result of the CELL_READS entry that finds `record`."""
    return build_tree(encode_record(record.dependencies))


def list_rebase_entries(record: CellRecord, entry: Entry) -> list[IndexedEntry]:
    """Return `entry` under the second key of `record`, if it has one."""
    if not record.inherited_names:
        return []
    return [IndexedEntry(EntryKind.CELL, compute_rebase_fingerprint(record.code, record.dependencies), entry)]


def create_candidate(code: Digest, reads_entry: Entry, fingerprint: Digest, entry: Entry) -> Candidate:
    return Candidate(
        IndexedEntry(EntryKind.CELL_READS, code, reads_entry),
        IndexedEntry(EntryKind.CELL, fingerprint, entry),
    )


def build_candidate(record: CellRecord, entry: Entry) -> Candidate:
    """Return the index entries that find `entry`, whose result is `record`."""
    reads_variant = hash_parts(msgspec.msgpack.encode([item.read for item in record.dependencies]))
    reads_entry = Entry(reads_variant, build_reads_tree(record).content)
    fingerprint = compute_cell_fingerprint(record.code, record.dependencies)
    return create_candidate(record.code, reads_entry, fingerprint, entry)


class CellIndex:
    """Consults the session's namespace before the shared one, and publishes to the former.

    Changes to the paths in `pending_paths` are not counted, for a caller that does not install effects.
    `on_wait` is called while other processes check the inputs of a cell or answer `prefetch_cells` slowly,
    and `on_save` while a cell is saved.
    """

    def __init__(self, session: Session, notebook_name: str = "") -> None:
        self.pending_paths: set[str] = set()
        self.used_assumptions: set[Observation] = set()
        self.date_readings: dict[Content, list[Observation]] = {}  # By record of observations.
        self.lookups: dict[Digest, Lookup] = {}
        self.on_wait: Callable[[], object] = lambda: None
        self.on_save: Callable[[], object] = lambda: None
        self._session = session
        self._position_name = (EntryKind.TASK, compute_position_fingerprint(notebook_name))
        # The read sets that each source last had. Every lookup checks them.
        self._examples: dict[Digest, list[Example]] = {}
        self._prefetched_codes: list[Digest] = []
        self._reads_search: tuple[list[Key], Future[Findings]] | None = None
        self._listings: list[Listing] = []
        self._are_listings_early = False  # They precede the cells above the one that is looked up.

    def request_read_sets(self, codes: Sequence[Digest]) -> None:
        """Start the request of `prefetch_read_sets`. The session need not be open."""
        keys = self.make_keys([(EntryKind.CELL_READS, code) for code in codes])
        if keys and not (self._reads_search and self._reads_search[0] == keys):
            self._reads_search = keys, self._session.store.start(fetch_hints(self._session, keys))

    def prefetch_read_sets(self, codes: Sequence[Digest]) -> set[Digest]:
        """Do the first phase for several cells in one batch. Return those that have never executed."""
        self.request_read_sets(codes)
        search, self._reads_search = self._reads_search, None
        listing = search[1].result().listings[0] if search else {}
        entry_lists = self._lookup_entries([(EntryKind.CELL_READS, code) for code in codes], None, listing)
        self._examples.update(zip(codes, self._load_examples(codes, entry_lists), strict=True))
        self._prefetched_codes = list(codes)
        return {code for code in codes if not self._examples[code]}

    def prefetch_cells(self, previous_entries: Iterable[IndexedEntry]) -> None:
        """After `prefetch_read_sets`, do the second phase for the executions that are likely to match.

        Those are each read set's first one, and the `previous_entries` of a checkpoint. The answers stand
        until a lookup misses or `discard_prefetched_cells` is called.
        """
        names, by_code = (
            [self._position_name],
            {code: self._examples[code] for code in self._prefetched_codes},
        )
        for code, examples in by_code.items():
            names += [(EntryKind.CELL_READS, code), (EntryKind.CELL, compute_marker_fingerprint(code))]
            for _, dependencies in examples:
                names += [
                    (EntryKind.CELL, compute(code, dependencies))
                    for compute in (compute_cell_fingerprint, compute_rebase_fingerprint)
                ]
        names += [_get_name(item) for item in previous_entries if item.kind is EntryKind.CELL]
        if examples := list(itertools.chain.from_iterable(by_code.values())):
            self._listings = self._fetch_listings(list(dict.fromkeys(names)), examples, self.on_wait)
            self._are_listings_early = True

    def discard_prefetched_cells(self) -> None:
        self._listings, self._are_listings_early = [], False
        self._session.confirmer.discard_prepared_cells()

    def list_known_reads(self, code: Digest) -> list[Read]:
        """Return what the executions of `code` have read, as far as this process knows."""
        return [item.read for _, dependencies in self._examples.get(code, []) for item in dependencies]

    def save_contents(
        self, cell: SavedCell, steps: list[Step], next_cell: tuple[Digest, State] | None
    ) -> int:
        """Store the contents of `cell` in the first of `steps`, and return how many of those held.

        If all have, the next `find_cell` needs no round trip if its arguments are `next_cell`.
        """
        session, exchange = self._session, Exchange(steps)
        if next_cell:
            code, examples = next_cell[0], self._examples.get(next_cell[0], [])
            read_sets = [_resolve_example(*next_cell, example) for example in examples]
            exchange.search = self._create_search(self._list_names(code, read_sets), examples)
        request = session.confirmer.save_cell(cell.entry, cell.unsaved_trees, exchange, session.namespace)
        with session.store.run_meanwhile(request) as response:
            self.on_save()
        outcome = response.result()
        if outcome.findings:
            self._listings, self._are_listings_early = outcome.findings.listings, False
            prefetch_outputs(session, outcome.findings)
        return outcome.held_count

    def add_example(self, code: Digest, example: Example) -> None:
        """Note a read set that this process has published."""
        if all(entry.variant != example[0].variant for entry, _ in self._examples.get(code, [])):
            self._examples[code] = [*self._examples.get(code, []), example]

    def find_cell(self, code: Digest, state: State) -> SavedCell | Miss:
        """Return the oldest saved execution of `code` whose dependencies and inputs still hold."""
        outcome = None
        try:
            return (outcome := self._find_cell(code, state))
        finally:
            if not (self._are_listings_early and isinstance(outcome, SavedCell)):
                self.discard_prefetched_cells()

    def _find_cell(self, code: Digest, state: State) -> SavedCell | Miss:
        examples, listings, is_early = (
            self._examples.get(code, []),
            self._listings[::-1],
            self._are_listings_early,
        )
        find_changes = functools.cache(self._find_changes)
        observe = functools.partial(self._observe_present, find_changes)
        previous_candidates: list[Candidate] = []
        while True:
            read_sets = [_resolve_example(code, state, example) for example in examples]
            names = self._list_names(code, read_sets)
            if not (listings and all(key in listings[-1] for key in self.make_keys(names))):
                listings, is_early = self._fetch_listings(names, examples)[::-1], False
            listing = listings.pop()
            reads_entries, markers, positions, *entry_lists = self._lookup_entries(names, observe, listing)
            candidates = _create_candidates(code, read_sets, entry_lists)
            # An archived entry is read after both listings, so the second cannot show its rivals.
            is_archived = any(
                all(item.cell.entry not in listing[key] for key in self.make_keys([_get_name(item.cell)]))
                for item in candidates
            )
            if is_early and (markers or is_archived or not candidates):  # Only a hit may be that old.
                listings, previous_candidates = [], []
                continue
            listings = [] if is_archived else listings
            # Another kernel may have executed the cell since the prefetch.
            if reads_entries != [entry for entry, _ in examples]:
                examples = self._examples[code] = self._load_examples([code], [reads_entries])[0]
                continue
            # One request is not atomic across keys, so it can miss a rival or the rival's read set.
            if candidates and candidates != previous_candidates:
                previous_candidates = candidates
                continue
            lookup = self.lookups[code] = Lookup(state, read_sets, set(), markers, bool(positions), listing)
            miss = Miss([item for _, item in examples])
            if any(self.is_marker_current(marker, state) for marker in markers):
                return self._discard_matches(lookup, candidates, miss, find_changes)
            if outcome := self._match_winner(lookup, candidates, miss, find_changes):
                return outcome

    def is_marker_current(self, marker: Entry, state: State) -> bool:
        """Return whether the invalidated cell of `marker` had the variables of `state` and these inputs."""
        with contextlib.suppress(ContentMissingError):
            dependencies = load_record(self._session.store, marker.result, CellRecord).dependencies
            values = (item for item in dependencies if item.read.kind is not ReadKind.ALIASES)
            return not (describe_changes(state, values) or self.find_changed_inputs(marker))
        return False

    def fetch_reads_variants(self, code: Digest) -> list[bytes]:
        """Return the variants of the read sets of `code`, in their order of precedence."""
        (entries,) = self._lookup_entries([(EntryKind.CELL_READS, code)])
        return list(dict.fromkeys(entry.variant for entry in entries))

    def resolve_read_sets(self, code: Digest, state: State) -> list[ReadSet]:
        return [_resolve_example(code, state, example) for example in self._fetch_examples([code])[0]]

    def list_candidates(self, code: Digest, read_sets: list[ReadSet]) -> list[Candidate]:
        """Return the executions that `read_sets` find without rebasing, in their order of precedence."""
        observe = functools.partial(self._observe_during, NO_CONTENT)
        candidates = self._fetch_candidates(code, read_sets, observe)
        return [item for item in candidates if _is_exact(item, read_sets)]

    def publish_entries(self, entries: list[IndexedEntry]) -> list[list[Entry]]:
        """Return the entries that each key has afterwards, oldest first.

        Of the archived ones, these are only those that can have held together with the published entry.
        """
        store, namespace = self._session.store, self._session.namespace
        pairs = [(make_key(item.kind, item.fingerprint, namespace), item.entry) for item in entries]
        return [
            expand_histories(
                store, [key], [stored], functools.partial(self._observe_during, entry.observations)
            )[0]
            for (key, entry), stored in zip(pairs, store.publish(pairs), strict=True)
        ]

    def discard_cell(self, cell: SavedCell) -> None:
        fingerprint = compute_rebase_fingerprint(cell.record.code, cell.record.dependencies)
        observe = functools.partial(self._observe_during, NO_CONTENT)
        (candidates,) = self._lookup_entries([(EntryKind.CELL, fingerprint)], observe)
        self.discard_entries(
            IndexedEntry(EntryKind.CELL, fingerprint, entry) for entry in [cell.entry, *candidates]
        )
        self.discard_entries(item for item in cell.index_entries if item.kind is EntryKind.CELL)

    def discard_entries(self, entries: Iterable[IndexedEntry]) -> None:
        store = self._session.store
        pairs = [
            (make_key(item.kind, item.fingerprint, namespace), item.entry)
            for item in entries
            for namespace in self._list_namespaces()
        ]
        store.run(store.client.discard(pairs))

    def _discard_lost_entries(self, entries: list[IndexedEntry], namespaces: Sequence[str]) -> None:
        """They are flagged first, by which a repeated import tells them from invalidated ones."""
        store = self._session.store
        swaps = [
            (
                make_key(item.kind, item.fingerprint, name),
                item.entry,
                replace(item.entry, flags=item.entry.flags | DIGEST_ONLY),
            )
            for item in entries
            for name in namespaces
        ]
        store.run(store.client.replace(swaps))
        store.run(store.client.discard([(key, flagged) for key, _, flagged in swaps]))

    def load_cell(self, candidate: Candidate) -> SavedCell:
        """Raises ContentMissingError if the record, a value or a task result of `candidate` is lost."""
        reads, cell = candidate
        if not self._session.confirm_cell(cell.entry):
            raise ContentMissingError("A value or a task result of the cell is no longer saved")
        record = load_record(self._session.store, cell.entry.result, CellRecord)
        # The indexed example previews the values of another execution, which a checkpoint must not hold.
        tree = build_reads_tree(record)
        own_reads = IndexedEntry(reads.kind, reads.fingerprint, Entry(reads.entry.variant, tree.content))
        entries = list(dict.fromkeys([own_reads, cell, *list_rebase_entries(record, cell.entry)]))
        return SavedCell(record, cell.entry, entries, [tree])

    def load_observations(self, entry: Entry) -> list[Observation]:
        return load_record(self._session.store, entry.observations, list[Observation])

    def find_latest_record(self, code: bytes, state: State) -> CellRecord | None:
        """Return the latest saved execution of `code` that can follow `state`, without checking its files."""
        session = self._session
        examples = self._examples[code] if code in self._examples else self._fetch_examples([code])[0]
        read_sets = [_resolve_example(code, state, example) for example in examples]
        keys = [make_key(EntryKind.CELL, item.fingerprint, session.namespace) for item in read_sets]
        listing = self._listings[-1] if self._listings else {}
        is_listed = all(key in listing for key in keys)
        entry_lists = [listing[key] for key in keys] if is_listed else session.store.lookup(keys)
        entries = [item for items in entry_lists for item in items if not item.flags & (SELECTOR | LINK)]
        return load_record(session.store, entries[-1].result, CellRecord) if entries else None

    def find_changed_inputs(self, entry: Entry) -> list[Observation]:
        return self._exclude_own_outputs(entry, self._find_changes(entry.observations))

    def has_absent_file(self, entry: Entry, *, includes_variables: bool = False) -> bool:
        """With `includes_variables`, an environment variable that stems from an absent file counts too."""
        kinds = [ObservationKind.FILE, *(READER_KINDS if includes_variables else ())]
        validator = self._session.file_view.create_validator()
        validator.find_changes(self.load_observations(entry))
        return any(item.kind in kinds for item in validator.used_assumptions)

    def _find_changes(self, observations: Content) -> list[Observation]:
        if not observations:
            return []
        validator = self._session.file_view.create_validator()
        changes = validator.find_record_changes(observations, self._session.store, self.on_wait)
        if not changes:
            self.used_assumptions |= validator.used_assumptions
            if validator.date_readings:
                self.date_readings[observations] = validator.date_readings
        return [
            item
            for item in changes
            if self.pending_paths.isdisjoint([item.subject, *list_source_files(item.subject)])
        ]

    def _exclude_own_outputs(self, entry: Entry, changes: list[Observation]) -> list[Observation]:
        """Return no `changes` if restoring `entry` made them all, and this site lacks its input file."""
        session = self._session
        if not (session.file_view.assumptions and changes and entry.effects):
            return changes
        if not (all(map(is_absence_observation, changes)) and self.has_absent_file(entry)):
            return changes
        effects, validator = (
            load_record(session.store, entry.effects, Effects),
            session.file_view.create_validator(),
        )
        if not has_only_own_outputs(
            changes, effects.files, validator, PathMapper(session.file_view.get_view())
        ):
            return changes
        observations = self.load_observations(entry)
        if session.file_view.assumptions.find_missed_inputs(observations, session.file_view.get_view()):
            return changes
        validator.find_changes(observations)
        self.used_assumptions |= validator.used_assumptions
        return []

    def _observe_present(
        self, find_changes: ChangeFinder, examples: list[Content]
    ) -> dict[Content, list[Observation] | None]:
        """An Observer of the present state."""
        changes = {}
        for example in examples:
            with contextlib.suppress(ContentMissingError):
                changes[example] = find_changes(example)
        records = load_available_records(self._session.store, filter(changes.get, changes), list[Observation])
        all_changes = list(itertools.chain.from_iterable(changes.values()))
        present = (
            replace_changes(records, all_changes, self._session.file_view.create_validator())
            if records
            else {}
        )
        return dict.fromkeys(itertools.filterfalse(changes.get, changes)) | present

    def _observe_during(
        self, own_record: Content, examples: list[Content]
    ) -> dict[Content, list[Observation]]:
        """An Observer of the state in which a cell observed `own_record`. Any thread may call it.

        The cell may have changed its own inputs since, so only the others are observed now.
        """
        store, validator = self._session.store, self._session.file_view.create_validator()
        own = {identify_input(item): item for item in load_record(store, own_record, list[Observation])}
        states = {}
        for example, record in load_available_records(store, examples, list[Observation]).items():
            changes = validator.find_changes([item for item in record if identify_input(item) not in own])
            present = dict(zip(changes, validator.observe_again(changes), strict=True))
            states[example] = [own.get(identify_input(item)) or present.get(item, item) for item in record]
        return states

    def _list_names(self, code: Digest, read_sets: list[ReadSet]) -> list[KeyName]:
        """Return the keys of the read sets, the markers, the positions, and then those of `read_sets`."""
        return [
            (EntryKind.CELL_READS, code),
            (EntryKind.CELL, compute_marker_fingerprint(code)),
            self._position_name,
            *((EntryKind.CELL, fingerprint) for _, fingerprint in _list_fingerprints(read_sets)),
        ]

    def _create_search(self, names: list[KeyName], examples: list[Example]) -> Search:
        known_blobs = get_roots(entry.result for entry, _ in examples)
        return Search(self.make_keys(names), self._session.namespace, known_blobs)

    def _fetch_listings(
        self, names: list[KeyName], examples: list[Example], on_wait: Callable[[], object] = lambda: None
    ) -> list[Listing]:
        """Look `names` up, and once more in the same round trip if they have a cell."""
        session = self._session
        request = session.confirmer.find_cells(self._create_search(names, examples))
        with session.store.run_meanwhile(request) as response:
            if wait([response], MAX_PROMPT_SEARCH_DURATION).not_done:
                on_wait()
        prefetch_outputs(session, findings := response.result())
        return findings.listings

    def _fetch_candidates(self, code: Digest, read_sets: list[ReadSet], observe: Observer) -> list[Candidate]:
        names = [(EntryKind.CELL, fingerprint) for _, fingerprint in _list_fingerprints(read_sets)]
        return _create_candidates(code, read_sets, self._lookup_entries(names, observe))

    def _discard_matches(
        self, lookup: Lookup, candidates: list[Candidate], miss: Miss, find_changes: ChangeFinder
    ) -> Miss:
        """Remove the other saved executions that could stand for an invalidated cell."""
        for candidate in candidates:
            self._match_candidates(lookup, [candidate], probe := Miss(), find_changes)
            if probe.rebase_candidate:
                self.discard_cell(probe.rebase_candidate)
                miss.reason = LOST_RESULTS
        return miss

    def _match_winner(
        self, lookup: Lookup, candidates: list[Candidate], miss: Miss, find_changes: ChangeFinder
    ) -> SavedCell | Miss | None:
        """As `_match_candidates`, by the verdicts on rivals. Return None if the lookup must be repeated."""
        outcome = self._match_candidates(lookup, candidates, miss, find_changes)
        if isinstance(outcome, Miss) or len(lookup.read_sets) == 1:
            return outcome
        exact = [item for item in candidates if _is_exact(item, lookup.read_sets)]
        own, *later = itertools.dropwhile(lambda item: item.cell.entry != outcome.entry, exact)
        for candidate in (item for item in later[::-1] if item.reads != own.reads and item.cell != own.cell):
            rival = self._match_candidates(lookup, [candidate], Miss(), find_changes)
            if isinstance(rival, SavedCell) and propose_verdict(self._session, candidate.cell, has_won=False):
                return rival
        if own.reads.entry == lookup.read_sets[0].entry or propose_verdict(
            self._session, own.cell, has_won=True
        ):
            return outcome
        # Its rival has arrived since the lookup, or else holds only for other variables.
        observe = functools.partial(self._observe_present, find_changes)
        is_outdated = self._fetch_candidates(outcome.record.code, lookup.read_sets, observe) != candidates
        return None if is_outdated else outcome

    def _match_candidates(
        self, lookup: Lookup, candidates: list[Candidate], miss: Miss, find_changes: ChangeFinder
    ) -> SavedCell | Miss:
        for candidate in candidates:
            try:
                entry = candidate.cell.entry
                if changes := self._exclude_own_outputs(entry, find_changes(entry.observations)):
                    lookup.rejected_entries.add(candidate.cell.entry)
                    miss.changed_inputs = min(changes, miss.changed_inputs or changes, key=len)
                    continue
                cell = self.load_cell(candidate)
                if changes := self._find_unwritten_inputs(cell, lookup.state):
                    lookup.rejected_entries.add(candidate.cell.entry)
                    miss.changed_inputs = changes
                    continue
                # Only an import indexes a volatile cell, for the sites that cannot execute it.
                if cell.record.volatile_reasons and not self.has_absent_file(cell.entry):
                    continue
                miss.rebase_candidate = cell
            except ContentMissingError:
                # Under an import, a shared cell may only differ from the import's task results.
                self._discard_lost_entries([candidate.cell], [self._session.namespace])
                miss.reason = LOST_RESULTS
                continue
            return cell if _is_exact(candidate, lookup.read_sets) else miss
        return miss

    def _find_unwritten_inputs(self, cell: SavedCell, state: State) -> list[Observation]:
        """Return the assumed observations of `cell` for omitted outputs that no cell of `state` wrote."""
        writers = self._session.file_view.assumptions.omitted_output_writers
        if not (paths := list_unwritten_paths(writers, cell.record, state)):
            return []
        validator = self._session.file_view.create_validator()
        validator.find_changes(select_dependent_observations(self.load_observations(cell.entry), paths))
        self.used_assumptions -= validator.used_assumptions
        return [item for item in sorted(validator.used_assumptions) if item.subject not in self.pending_paths]

    def _fetch_examples(self, codes: Sequence[Digest]) -> list[list[Example]]:
        return self._load_examples(
            codes, self._lookup_entries([(EntryKind.CELL_READS, code) for code in codes])
        )

    def _load_examples(self, codes: Sequence[Digest], entry_lists: list[list[Entry]]) -> list[list[Example]]:
        store = self._session.store
        contents = [entry.result for entries in entry_lists for entry in entries]
        try:
            examples = iter(load_records(store, contents, list[Dependency]))
        except ContentMissingError:
            missing = set(store.find_missing(contents))
            if not missing:
                raise
            lost_entries = [
                IndexedEntry(EntryKind.CELL_READS, code, entry)
                for code, entries in zip(codes, entry_lists, strict=True)
                for entry in entries
                if entry.result in missing
            ]
            self._discard_lost_entries(lost_entries, self._list_namespaces())
            return self._fetch_examples(codes)
        return [[(entry, next(examples)) for entry in entries] for entries in entry_lists]

    def _lookup_entries(
        self, names: list[KeyName], observe: Observer | None = None, listing: Listing | None = None
    ) -> list[list[Entry]]:
        """A `listing` that is not empty answers in place of the index."""
        keys, count = self.make_keys(names), len(names)
        lists = (
            [listing[key] for key in keys] if listing else self._session.store.lookup(keys) if keys else []
        )
        if observe:
            # A notebook's invalidated positions stay in their list.
            histories = [
                [] if key[0] == EntryKind.TASK else item for key, item in zip(keys, lists, strict=True)
            ]
            archive_histories(self._session.store, keys, histories)
            acceptance = self._session.file_view.acceptance
            changes = acceptance.changes if acceptance else ()
            lists = expand_histories(self._session.store, keys, lists, observe, changes)
        return [[entry for entries in lists[index::count] for entry in entries] for index in range(count)]

    def make_keys(self, names: list[KeyName]) -> list[Key]:
        return [make_key(*name, namespace) for namespace in self._list_namespaces() for name in names]

    def _list_namespaces(self) -> list[str]:
        return list(dict.fromkeys([self._session.namespace, SHARED_NAMESPACE]))


def _get_name(item: IndexedEntry) -> KeyName:
    return item.kind, item.fingerprint


def _list_fingerprints(read_sets: list[ReadSet]) -> list[tuple[Entry, Digest]]:
    """Return each CELL_READS entry with its CELL fingerprints, in their order of precedence."""
    pairs = [(item.entry, item.fingerprint) for item in read_sets]
    return pairs + [(item.entry, item.rebase_fingerprint) for item in read_sets]


def _create_candidates(
    code: Digest, read_sets: list[ReadSet], entry_lists: list[list[Entry]]
) -> list[Candidate]:
    pairs = zip(_list_fingerprints(read_sets), entry_lists, strict=True)
    return [create_candidate(code, *pair, entry) for pair, entries in pairs for entry in entries]


def _is_exact(candidate: Candidate, read_sets: list[ReadSet]) -> bool:
    return any(item.fingerprint == candidate.cell.fingerprint for item in read_sets)


def _resolve_example(code: Digest, state: State, example: Example) -> ReadSet:
    entry, earlier_dependencies = example
    dependencies = resolve_reads(state, (item.read for item in earlier_dependencies))
    return ReadSet(
        entry, compute_cell_fingerprint(code, dependencies), compute_rebase_fingerprint(code, dependencies)
    )
