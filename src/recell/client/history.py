"""Keeps the lookup of a task or cell equally cheap however many versions its inputs have had.

Which files a task reads is known only after it has run, so they cannot be part of its key. A key therefore
has one entry, a variant, for each state of the inputs that was ever observed, and a reader takes the oldest
that holds in its view. As a plain list, that makes each lookup transfer and check the whole history, and each
publication rewrite it. Dropping old variants would rerun saved work whenever an input returns to an earlier
state, and could give that state a second result (P3).

Instead, a reader that finds several entries archives all but the newest. Each moves to a key that is derived
from the states that it observed, and the list keeps a selector, which names the inputs. A reader evaluates
each selector in its own view, and so computes the one key at which a matching entry can be. BuildXL's path
sets work in this way.

A complete selector names all the inputs of its entries. Work that reads a growing directory has other inputs
in each version, and would need a selector for each. It gets a partial selector, which names only the inputs
in which two versions disagree, here the listing, and leads to a link to the entry. If an earlier entry
already has that link's key, the partial selector does not tell the two apart, and a complete one is used.

Nondeterministic work can have several entries that hold in one view. Links record the order of archiving,
so the oldest still wins.
"""

import contextlib
import itertools
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple, TypeAlias

import msgspec

from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.reachability import find_missing_contents
from recell.formats.acceptance import AcceptedChange
from recell.formats.content import Content
from recell.formats.digest import hash_parts
from recell.formats.entry import LINK, SELECTOR, Entry, Key, is_alternate_variant
from recell.formats.errors import StorageFullError
from recell.formats.history import (
    Archival,
    find_variant,
    is_complete_selector,
    make_selector,
    make_variant_key,
)
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record, load_available_records
from recell.formats.trace import Observation, ObservationKind, compute_variant
from recell.tracing.environment.accepted_changes import iterate_equivalent_records
from recell.tracing.environment.library_inputs import unpack_observations
from recell.tracing.observations.validation import Validator

# What an observation is about, apart from the state that it found.
Input: TypeAlias = tuple[ObservationKind, str, bytes]
# Maps each readable record of observations to the present observations of the same inputs, or to None if all
# of its own still hold.
Observer: TypeAlias = Callable[[list[Content]], Mapping[Content, list[Observation] | None]]


def identify_input(observation: Observation) -> Input:
    """Two kinds of observation keep a part of their subject in `state`: a field, or a list of members."""
    detail = b""
    if observation.kind is ObservationKind.METADATA:
        detail = observation.state.partition(b"=")[0]
    elif observation.kind is ObservationKind.LIBRARIES:
        members = [(item.kind, item.subject) for item in unpack_observations(observation)]
        detail = msgspec.msgpack.encode(members)
    return observation.kind, observation.subject, detail


def replace_changes(
    records: Mapping[Content, list[Observation]], changes: Collection[Observation], validator: Validator
) -> dict[Content, list[Observation] | None]:
    """Return the result of an Observer for `records`, given the `changes` that `validator` found."""
    changed = set(changes).intersection(itertools.chain.from_iterable(records.values())) if changes else set()
    ordered = list(changed)
    present = dict(zip(ordered, validator.observe_again(ordered), strict=True)) if ordered else {}
    return {
        content: None if changed.isdisjoint(record) else [present.get(item, item) for item in record]
        for content, record in records.items()
    }


def expand_histories(
    store: EventLoopStore,
    keys: Sequence[Key],
    entry_lists: Sequence[list[Entry]],
    observe: Observer,
    accepted_changes: Sequence[AcceptedChange] = (),
) -> list[list[Entry]]:
    """Replace the selectors in the list of each key with the archived entries that may hold in one view.

    The lists stay ordered by age, and the caller still has to check each entry's observations. With the
    view's `accepted_changes`, entries of several environments may hold.
    """
    selector_lists = [[item for item in entries if item.flags & SELECTOR] for entries in entry_lists]
    selectors = set(itertools.chain.from_iterable(selector_lists))
    if not selectors:
        return list(entry_lists)
    present = observe(list({selector.observations for selector in selectors}))
    for index, entries in enumerate(entry_lists):
        # If a recent entry holds, a complete selector of the same inputs leads only to that entry.
        holding = {
            item.observations
            for item in entries
            if not (item.flags & SELECTOR or is_alternate_variant(item.variant))
            and present.get(item.observations, ()) is None
            and not accepted_changes
        }
        selector_lists[index] = [
            item
            for item in selector_lists[index]
            if item.observations in present
            and not (is_complete_selector(item) and item.observations in holding)
        ]
    selectors = set(itertools.chain.from_iterable(selector_lists))
    unchanged = [item.observations for item in selectors if present[item.observations] is None]
    examples = load_available_records(store, unchanged, list[Observation])
    digests = {
        item: {
            _hash_states(item, record)
            for record in iterate_equivalent_records(
                present[item.observations] or examples.get(item.observations, []), accepted_changes
            )
        }
        for item in selectors
    }
    link_key_lists = [
        [make_variant_key(key, digest) for item in items for digest in digests[item]]
        for key, items in zip(keys, selector_lists, strict=True)
    ]
    return list(map(_merge_entries, entry_lists, _fetch_archived(store, keys, link_key_lists)))


def archive_histories(store: EventLoopStore, keys: Sequence[Key], entry_lists: Sequence[list[Entry]]) -> None:
    """Archive all but the newest entry of each key. The caller's `entry_lists` remain usable."""
    histories = {
        key: entries
        for key, entries in zip(keys, entry_lists, strict=True)
        if len(entries) > 1 and _list_superseded(entries)
    }
    if not histories:
        return
    planner = _ArchivalPlanner(store, histories)
    archivals = planner.plan_archivals()
    # Archiving only makes later lookups cheaper, so a full store must not fail this one.
    with contextlib.suppress(StorageFullError):
        store.put_trees(planner.new_examples)
        # A selector may outlive the entry whose record is its example, so GC must not have deleted that.
        examples = {selector.observations for archival in archivals for selector in archival.selectors}
        missing = set(store.run(find_missing_contents(store.client, list(examples))))
        archivals = [
            archival
            for archival in archivals
            if not any(selector.observations in missing for selector in archival.selectors)
        ]
        store.run(store.client.archive(archivals))


class _Route(NamedTuple):
    """How an archived entry is found: `selector` has `digest` in every view in which the entry holds."""

    selector: Entry
    digest: bytes


class _ArchivalPlanner:
    """Chooses the selector of each superseded entry. The tasks of a map often share their records."""

    def __init__(self, store: EventLoopStore, histories: dict[Key, list[Entry]]) -> None:
        self.new_examples: list[ContentTree] = []
        self._store = store
        self._histories = histories
        contents = (entry.observations for entries in histories.values() for entry in entries)
        self._records = load_available_records(store, filter(None, contents), list[Observation])
        distinct = set(itertools.chain.from_iterable(self._records.values()))
        self._input_by_observation = {item: identify_input(item) for item in distinct}
        self._inputs = {content: self._collect_inputs(record) for content, record in self._records.items()}
        self._routes: dict[tuple[Content, ...], list[_Route]] = {}

    def plan_archivals(self) -> list[Archival]:
        choices = [
            (key, entry.variant, self._list_routes(entry, entries))
            for key, entries in self._histories.items()
            for entry in _list_superseded(entries)
        ]
        partial_keys = [
            make_variant_key(key, item.digest) for key, _, routes in choices for item in routes[:-1]
        ]
        link_lists = zip(partial_keys, self._store.lookup(partial_keys), strict=True)
        occupants = {link_key: links[0].variant for link_key, links in link_lists if links}
        selectors: dict[Key, dict[bytes, Entry]] = {key: {} for key in self._histories}
        link_keys: dict[Key, dict[bytes, Key]] = {key: {} for key in self._histories}
        for key, variant, routes in choices:
            link_key = make_variant_key(key, routes[0].digest)
            selector = routes[0].selector
            if occupants.setdefault(link_key, variant) != variant:
                link_key, selector = make_variant_key(key, variant), routes[-1].selector
            link_keys[key][variant], selectors[key][selector.variant] = link_key, selector
        return [Archival(key, list(selectors[key].values()), link_keys[key]) for key in self._histories]

    def _list_routes(self, entry: Entry, entries: list[Entry]) -> list[_Route]:
        """Return the partial route of `entry`, if one is suitable, and then its complete route."""
        selectors = itertools.takewhile(lambda item: item.flags & SELECTOR, entries)
        partial_examples = [item.observations for item in selectors if not is_complete_selector(item)]
        record, newest = entry.observations, entries[-1].observations
        cache_key = (record, newest, *partial_examples)
        if cache_key not in self._routes:
            # With the newest record as its example, a selector is evaluated by the check of the newest entry.
            example = newest if self._inputs.get(record) == self._inputs.get(newest) else record
            routes = [_Route(self._make_selector(example, is_complete=True), entry.variant)]
            if example := self._choose_partial_example(record, newest, partial_examples):
                selector = self._make_selector(example, is_complete=False)
                states = self._select_observations(record, self._inputs[example])
                routes.insert(0, _Route(selector, _hash_states(selector, states)))
            self._routes[cache_key] = routes
        return self._routes[cache_key]

    def _choose_partial_example(self, record: Content, newest: Content, examples: list[Content]) -> Content:
        if record not in self._inputs or newest not in self._inputs:
            return b""
        inputs = self._inputs[record]
        for example in reversed(examples):
            if example in self._inputs and self._inputs[example] <= inputs:
                return example
        if inputs == self._inputs[newest]:
            return b""
        states = {(item.kind, item.subject, item.state) for item in self._records[record]}
        conflicts = [
            item
            for item in self._select_observations(newest, inputs)
            if (item.kind, item.subject, item.state) not in states
        ]
        if not conflicts:
            return b""
        tree = build_tree(encode_record(conflicts))
        self.new_examples.append(tree)
        self._inputs[tree.content] = self._collect_inputs(conflicts)
        return tree.content

    def _make_selector(self, example: Content, *, is_complete: bool) -> Entry:
        inputs_digest = hash_parts(msgspec.msgpack.encode(sorted(self._inputs.get(example, ()))))
        return make_selector(inputs_digest, example, is_complete=is_complete)

    def _collect_inputs(self, observations: list[Observation]) -> set[Input]:
        return set(map(self._input_by_observation.__getitem__, observations))

    def _select_observations(self, record: Content, inputs: set[Input]) -> list[Observation]:
        return [item for item in self._records[record] if self._input_by_observation[item] in inputs]


def _list_superseded(entries: list[Entry]) -> list[Entry]:
    """An entry without observations holds in every view, so its list cannot grow and it stays there.

    So does a list with an alternate variant, which no selector can compute.
    """
    recent = [entry for entry in entries if not entry.flags & SELECTOR]
    if any(is_alternate_variant(entry.variant) for entry in recent):
        return []
    return list(itertools.takewhile(lambda entry: entry.observations, recent[:-1]))


def _hash_states(selector: Entry, observations: Iterable[Observation]) -> bytes:
    variant = compute_variant(observations)
    return variant if is_complete_selector(selector) else hash_parts(selector.variant, variant)


def _fetch_archived(
    store: EventLoopStore, keys: Sequence[Key], link_key_lists: list[list[Key]]
) -> list[list[Entry]]:
    """Return, for each of `keys`, the entries that are linked under its link keys, oldest first."""
    records: dict[Key, list[Entry]] = {}

    def fetch_records(required_keys: Iterable[Key]) -> None:
        if new_keys := [key for key in required_keys if key not in records]:
            records.update(zip(new_keys, store.lookup(new_keys), strict=True))

    fetch_records(itertools.chain.from_iterable(link_key_lists))
    variant_maps = []
    for key, link_keys in zip(keys, link_key_lists, strict=True):
        links = [item for link_key in link_keys for item in records[link_key] if item.flags & LINK]
        links.sort(key=lambda link: link.result)
        variant_maps.append({make_variant_key(key, link.variant): link.variant for link in links})
    fetch_records(itertools.chain.from_iterable(variant_maps))
    return [
        list(filter(None, (find_variant(records[key], variant) for key, variant in variants.items())))
        for variants in variant_maps
    ]


def _merge_entries(entries: list[Entry], archived: list[Entry]) -> list[Entry]:
    """Put `archived` where the selectors are. Of a variant that is in both, the list's copy counts."""
    if not archived:
        return [entry for entry in entries if not entry.flags & SELECTOR]
    start = next(index for index, entry in enumerate(entries) if entry.flags & SELECTOR)
    merged = {entry.variant: entry for entry in archived + entries[start:] if not entry.flags & SELECTOR}
    return [*entries[:start], *merged.values()]
