"""The second phase of a lookup: finding the oldest entry whose observations hold for this client."""

import contextlib
import itertools
import os
from collections.abc import Sequence

import msgspec

from recell.client.batch import Batch
from recell.client.file_ages import is_older_entry
from recell.client.file_view import FileView
from recell.client.history import archive_histories, expand_histories, replace_changes
from recell.client.lost_results import find_outdated_trees
from recell.formats.content import NO_CONTENT, Content
from recell.formats.entry import USES_IMPORT, Entry, EntryKind, Key, is_alternate_variant, make_key
from recell.formats.errors import ContentMissingError
from recell.formats.history import has_selectors
from recell.formats.records import load_available_records
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind, View
from recell.tracing.files.states import ABSENT, list_directory, select_listed_names
from recell.tracing.locations.paths import (
    PathMapper,
    is_covered,
    iterate_ancestors,
    split_listing_subject,
    strip_selector,
)
from recell.tracing.observations.validation import Validator
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.scope import suspend_tracing

_TASK_PREFIX = make_key(EntryKind.TASK, b"")


class Selection(msgspec.Struct, kw_only=True, gc=False):
    """The outcome of checking the entries of one key.

    `lost_entry` is an entry that cannot be used because its observations or written files are missing, or
    because one of its nested tasks no longer has the result that it used.
    A map has one for each task, so the defaults allocate nothing that the garbage collector would scan.
    """

    match: Entry | None = None
    lost_entry: Entry | None = None
    observations: Sequence[Observation] = ()
    changes: Sequence[Observation] = ()
    rejected_variants: tuple[bytes, ...] = ()

    def list_unconfirmed_trees(self, entries: list[Entry]) -> list[Content]:
        """Return the task trees of `entries` whose results must still be saved for a match."""
        return []


class Candidate(Selection):
    """The entries that may answer task `index` of `batch`.

    `submission_time` is that of the call, if an execution began for it. `match_candidates` sets `effects`
    and `conflicting_path`: an output of the last entry that has changed since its task examined it. If it
    `has_type_conflict`, the observations hold, and the output's destination has another type.
    """

    batch: Batch
    index: int
    entries: list[Entry]
    is_executed: bool = False
    submission_time: float = 0.0
    has_modified_in_place: bool = False
    effects: Effects | None = None
    missed_inputs: dict[Observation, str] = {}  # The assumed inputs that `match` found absent.
    searches: Sequence[Observation] = ()  # Those of a volatile execution, whose entry lacks them.
    conflicting_path: str = ""
    has_type_conflict: bool = False
    worker: str = ""  # That of the execution, if it is known.

    def list_unconfirmed_trees(self, entries: list[Entry]) -> list[Content]:
        if self.submission_time and len(entries) == 1:
            return []
        return [item.tasks for item in entries if item.tasks]


def match_candidates(candidates: list[Candidate], file_view: FileView) -> None:
    """Select each candidate's entry and install the files that it wrote. This blocks."""
    by_view: dict[int, list[Candidate]] = {}
    for candidate in candidates:
        by_view.setdefault(id(candidate.batch.definition.group.view), []).append(candidate)
    for group in by_view.values():
        view = group[0].batch.definition.group.view
        _select_entries(group, view, file_view)
        _install_effects([item for item in group if item.match and item.match.effects], view, file_view)
        for item in group if file_view.assumptions else ():
            item.missed_inputs = file_view.assumptions.find_missed_inputs(
                [*item.observations, *item.searches], view
            )


def find_matches(
    file_view: FileView, view: View, keys: Sequence[Key]
) -> list[tuple[Entry, list[Observation]] | None]:
    """Look up `keys`, and return the oldest entry of each that holds in `view`. This blocks."""
    selections = [Selection() for _ in keys]
    _fill_selections(selections, keys, file_view.store.lookup(keys), view, file_view)
    return [(item.match, list(item.observations)) if item.match else None for item in selections]


def _select_entries(candidates: list[Candidate], view: View, file_view: FileView) -> None:
    by_globals: dict[bytes, list[Candidate]] = {}
    for candidate in candidates:
        by_globals.setdefault(candidate.batch.definition.group.globals_digest, []).append(candidate)
    records: dict[Content, list[Observation]] = {}
    for digest, group in by_globals.items():
        keys = [_TASK_PREFIX + item.batch.fingerprints[item.index] for item in group]
        records |= _fill_selections(group, keys, [item.entries for item in group], view, file_view, digest)
    rejected = [item for item in candidates if item.is_executed and not (item.match or item.lost_entry)]
    contents = filter(None, (item.entries[-1].effects for item in rejected))
    effects = load_available_records(file_view.store, contents, Effects) if rejected else {}
    for item in rejected:
        record = effects.get(item.entries[-1].effects)
        # The date changes while a task runs, and a local call would keep the one that it had read too.
        changes = [change for change in item.changes if change.kind is not ObservationKind.DATE]
        if record and (conflicts := _select_preconditions(changes, record)):
            item.conflicting_path = strip_selector(conflicts[0].subject)
        elif item.submission_time and (
            _are_changes_of_siblings(changes, record)
            and not any(_predates_call(change, view, item.submission_time) for change in changes)
            if record
            else item.changes and not changes
        ):
            item.match = item.entries[-1]
            item.observations = records[item.match.observations]


def _fill_selections(
    selections: Sequence[Selection],
    keys: Sequence[Key],
    entry_lists: list[list[Entry]],
    view: View,
    file_view: FileView,
    globals_digest: bytes = b"",
) -> dict[Content, list[Observation]]:
    """Return the records of observations that were checked."""
    store, validator = file_view.store, file_view.create_validator(view)
    validator.globals_digest = globals_digest
    records: dict[Content, list[Observation]] = {NO_CONTENT: []}
    changed: set[Observation] = set()
    omitted_outputs = file_view.assumptions.omitted_outputs

    def check_new_records() -> None:
        contents = {entry.observations: None for entries in entry_lists for entry in entries}
        new_contents = itertools.filterfalse(records.__contains__, contents)
        if loaded := load_available_records(store, new_contents, list[Observation]):
            records.update(loaded)
            changed.update(validator.find_changes(dict.fromkeys(itertools.chain(*loaded.values()))))
            if reads := omitted_outputs.select_unwritten_reads(itertools.chain(*loaded.values())):
                changed.update(Validator(view, file_view.files).find_changes(reads))

    def observe_examples(contents: list[Content]) -> dict[Content, list[Observation] | None]:
        return replace_changes(
            {item: records[item] for item in contents if item in records}, changed, validator
        )

    check_new_records()
    if any(len(entries) > 1 or has_selectors(entries) for entries in entry_lists):
        archive_histories(store, keys, entry_lists)
        entry_lists = expand_histories(store, keys, entry_lists, observe_examples, view.accepted_changes)
        check_new_records()
    trees = {
        tree
        for selection, entries in zip(selections, entry_lists, strict=True)
        for tree in selection.list_unconfirmed_trees(entries)
    }
    outdated_trees = store.run(find_outdated_trees(store, list(trees), view.namespace)) if trees else set()
    for selection, entries in zip(selections, entry_lists, strict=True):
        remaining = iter(entries)
        for entry in remaining:
            observations = records.get(entry.observations)
            if observations is None:
                selection.lost_entry = entry
                break
            if not changed or changed.isdisjoint(observations):
                if entry.tasks not in outdated_trees:
                    selection.match, selection.observations = entry, observations
                    omitted_outputs.add_reused_task(observations)
                    break
                # With an import involved, the entry may be right in another namespace.
                if not (view.namespace or entry.flags & USES_IMPORT or is_alternate_variant(entry.variant)):
                    selection.lost_entry = entry
                    break
                selection.rejected_variants += (entry.variant,)
                continue
            selection.changes = sorted(changed.intersection(observations))
            selection.rejected_variants += (entry.variant,)
        # If the selected entry is unusable, the queue must not answer the call because a later one exists.
        selection.rejected_variants += tuple([entry.variant for entry in remaining])
    return records


def _select_preconditions(observations: Sequence[Observation], effects: Effects) -> list[Observation]:
    if not effects.files:
        return []
    from recell.tracing.outputs.destinations import select_preconditions

    return select_preconditions(list(observations), effects.files)


def _are_changes_of_siblings(changes: list[Observation], effects: Effects) -> bool:
    """Return whether all `changes` are in what the task shares with the other tasks of its map.

    Those write into its output directories too, and create and remove its lock files and SQLite's `-wal`
    and `-shm`. No repetition would see a state that holds.
    """
    directories = {parent for file in effects.files for parent in iterate_ancestors(file.path + "/")}
    return all(
        strip_selector(item.subject).rstrip("/") in directories
        if item.kind is ObservationKind.LISTING
        else item.subject in effects.shared_subjects
        for item in changes
    )


def _predates_call(change: Observation, view: View, submission_time: float) -> bool:
    """Return whether `change` is older than the call, so that no sibling task has made it.

    SQLite writes its `-shm` through a memory map, which may leave the times unchanged.
    """
    path = PathMapper(view).to_path(strip_selector(change.subject))
    if not path or path.endswith("-shm"):
        return False
    if change.kind is not ObservationKind.LISTING:
        return is_older_entry(path, submission_time)
    if change.state == ABSENT:  # A listing with entries may have had the old ones.
        _, pattern, excluded_names = split_listing_subject(change.subject)
        with suspend_tracing(), contextlib.suppress(OSError):
            names = select_listed_names(list_directory(path), pattern, excluded_names)
            return any(is_older_entry(os.path.join(path, name), submission_time) for name in names)
    return False


def _install_effects(candidates: list[Candidate], view: View, file_view: FileView) -> None:
    """Publish `candidates` together, but check again one whose precondition an earlier one may change."""
    records = load_available_records(
        file_view.store, (item.match.effects for item in candidates if item.match), Effects
    )

    group: list[Candidate] = []
    changed_subjects: set[str] = set()
    changed_directories: set[str] = set()
    for candidate in candidates:
        assert candidate.match
        preconditions = _select_preconditions(
            candidate.observations, records.get(candidate.match.effects, Effects())
        )
        subjects = (strip_selector(item.subject) for item in preconditions)
        if any(item in changed_directories or is_covered(item, changed_subjects) for item in subjects):
            _publish_group(group, records, view, file_view)
            group, candidate.match, candidate.rejected_variants = [], None, ()
            _select_entries([candidate], view, file_view)
        if match := candidate.match:
            if match.effects not in records:
                records |= load_available_records(file_view.store, filter(None, [match.effects]), Effects)
            group += [candidate] if match.effects else []
            files = records.get(match.effects, Effects()).files
            changed_subjects.update(item.path for item in files if item.kind is not EffectKind.MAKE_DIRECTORY)
            for directory in {item.path.rpartition("/")[0] for item in files} - changed_directories:
                changed_directories.update(iterate_ancestors(directory + "/"))
            changed_directories.update(item.path for item in files if item.kind is EffectKind.MAKE_DIRECTORY)
    _publish_group(group, records, view, file_view)


def _publish_group(
    group: list[Candidate], records: dict[Content, Effects], view: View, file_view: FileView
) -> None:
    try:
        effects = [records[item.match.effects] for item in group if item.match]
        if reused := [pair for pair in zip(group, effects, strict=True) if not pair[0].submission_time]:
            from recell.tracing.outputs.aliases import LinkResolver, check_aliases

            with suspend_tracing():
                resolver = LinkResolver(PathMapper(view))
                resolver.prefetch_parents(file.path for _, record in reused for file in record.files)
                for item, record in reused:
                    check_aliases(record.files, item.observations, resolver)
        if files := [file for record in effects for file in record.files]:
            file_view.install_effects(files, view, min(item.submission_time for item in group))
    except (KeyError, ContentMissingError, OutputConflictError) as error:
        if len(group) > 1:
            for item in group:
                _publish_group([item], records, view, file_view)
        elif isinstance(error, OutputConflictError):
            group[0].match, group[0].conflicting_path = None, error.args[0]
            group[0].has_type_conflict = True
        else:
            group[0].lost_entry, group[0].match = group[0].match, None
        return
    for item, record in zip(group, effects, strict=True):
        item.effects = record
