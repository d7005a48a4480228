"""The second phase of a lookup: finding the oldest entry whose observations hold for this client."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, TypeVar

import msgspec

from recell.client.batch import Batch
from recell.formats.content import Content, ContentStore, get_digest
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.formats.records import decode_record
from recell.formats.trace import Effects, Observation, ObservationKind, View
from recell.tracing.paths import iterate_ancestors, split_listing_subject

if TYPE_CHECKING:
    from recell.client.session import Session

T = TypeVar("T")


class Candidate(msgspec.Struct):
    """The entries that may answer task `index` of `batch`. `match_candidates` sets the later fields.

    `lost_entry` is an entry that cannot be used because its observations or written files are missing.
    """

    batch: Batch
    index: int
    entries: list[Entry]
    is_executed: bool = False
    match: Entry | None = None
    lost_entry: Entry | None = None
    observations: list[Observation] = []
    changes: list[Observation] = []
    rejected_variants: list[bytes] = []
    effects: Effects | None = None


def match_candidates(candidates: list[Candidate], session: "Session") -> None:
    """Select each candidate's entry and install the files that it wrote. This blocks."""
    by_view: dict[int, list[Candidate]] = {}
    for candidate in candidates:
        by_view.setdefault(id(candidate.batch.definition.group.view), []).append(candidate)
    for group in by_view.values():
        view = group[0].batch.definition.group.view
        _select_entries(group, view, session)
        _install_effects([item for item in group if item.match and item.match.effects], view, session)


def _select_entries(candidates: list[Candidate], view: View, session: "Session") -> None:
    contents = (entry.observations for candidate in candidates for entry in candidate.entries)
    observation_sets = _load_records(filter(None, contents), list[Observation], session.store)
    distinct = dict.fromkeys(item for observations in observation_sets.values() for item in observations)
    changed = set(session.create_validator(view).find_changes(distinct))
    observation_sets[b""] = []
    for candidate in candidates:
        for entry in candidate.entries:
            observations = observation_sets.get(entry.observations)
            if observations is None:
                candidate.lost_entry = entry
                break
            if not changed or changed.isdisjoint(observations):
                candidate.match, candidate.observations = entry, observations
                break
            candidate.changes = sorted(changed.intersection(observations))
            candidate.rejected_variants.append(entry.variant)
        else:
            if candidate.is_executed and _lists_own_output_directory(candidate, session.store):
                candidate.match = candidate.entries[-1]
                candidate.observations = observation_sets[candidate.match.observations]


def _lists_own_output_directory(candidate: Candidate, store: ContentStore) -> bool:
    """Return whether the only changes are listings of directories that the task wrote into.

    Its siblings write there too, so no repetition would see a listing that holds.
    """
    if any(item.kind is not ObservationKind.LISTING for item in candidate.changes):
        return False
    records = _load_records(filter(None, [candidate.entries[-1].effects]), Effects, store).values()
    parents = {
        parent for record in records for file in record.files for parent in iterate_ancestors(file.path)
    }
    return all(split_listing_subject(item.subject)[0].rstrip("/") in parents for item in candidate.changes)


def _install_effects(candidates: list[Candidate], view: View, session: "Session") -> None:
    records = _load_records((item.match.effects for item in candidates if item.match), Effects, session.store)

    def install_files(group: list[Candidate]) -> None:
        try:
            effects = [records[item.match.effects] for item in group if item.match]
            if files := [file for record in effects for file in record.files]:
                session.install_effects(files, view)
        except (KeyError, ContentMissingError):
            if len(group) == 1:
                group[0].lost_entry, group[0].match = group[0].match, None
            else:
                for item in group:
                    install_files([item])
            return
        for item, record in zip(group, effects, strict=True):
            item.effects = record

    install_files(candidates)


def _load_records(contents: Iterable[Content], record_type: type[T], store: ContentStore) -> dict[Content, T]:
    """Return the records of those `contents` that the store holds."""
    distinct = list(dict.fromkeys(contents))
    try:
        payloads = store.get(distinct)
    except ContentMissingError as error:
        missing = set(error.digests)
        return _load_records(
            (item for item in distinct if get_digest(item) not in missing), record_type, store
        )
    return {item: decode_record(frames, record_type) for item, frames in zip(distinct, payloads, strict=True)}
