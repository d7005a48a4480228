"""Ends the assumption of an output that a bundle omits, once the cell that wrote it is edited or removed."""

from collections.abc import Iterable

from recell.formats.trace import Observation, ObservationKind
from recell.notebook.records import CellRecord, compute_rebase_fingerprint
from recell.notebook.state import State
from recell.tracing.files.states import select_listed_names
from recell.tracing.locations.paths import split_listing_subject
from recell.tracing.observations.assumptions import group_by_directory


def list_unwritten_paths(
    writers: list[tuple[bytes, list[str]]], record: CellRecord, state: State
) -> set[str]:
    """Return the paths of the `writers` that are neither `record` nor a cell of `state`."""
    records = [record]
    while writers and (origin := state.last_origin):
        records.append(origin.record)
        state = origin.state
    fingerprints = {compute_rebase_fingerprint(item.code, item.dependencies) for item in records if writers}
    written = {path for fingerprint, paths in writers if fingerprint in fingerprints for path in paths}
    return {path for _, paths in writers for path in paths} - written


def select_dependent_observations(observations: Iterable[Observation], paths: set[str]) -> list[Observation]:
    """Return the `observations` of `paths`, and the listings that select one or a parent of one."""
    names, selected = group_by_directory(paths), []
    for item in observations:
        if item.kind is ObservationKind.LISTING:
            directory, pattern, excluded_names = split_listing_subject(item.subject)
            if select_listed_names(names.get(directory.rstrip("/"), ()), pattern, excluded_names):
                selected.append(item)
        elif item.subject in paths:
            selected.append(item)
    return sorted(selected)
