"""Ends the assumption of an output that a bundle omits, once no cell or reused task writes it."""

from collections.abc import Iterable

from recell.formats.trace import Observation, ObservationKind
from recell.notebook.records import CellRecord, compute_rebase_fingerprint
from recell.notebook.state import State
from recell.tracing.files.states import select_listed_names
from recell.tracing.locations.paths import group_by_directory, split_listing_subject
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.omitted_outputs import OMITTED_WRITE


def list_unwritten_paths(
    writers: list[tuple[bytes, list[str]]], record: CellRecord | None, state: State
) -> set[str]:
    """Return the paths of the `writers` that neither a cell of `state` nor `record` wrote."""
    if not writers:
        return set()
    records = [record] if record else []
    while origin := state.last_origin:
        records.append(origin.record)
        state = origin.state
    fingerprints = {compute_rebase_fingerprint(item.code, item.dependencies) for item in records}
    written = {path for fingerprint, paths in writers if fingerprint in fingerprints for path in paths}
    written.update(path for item in records for path in item.omitted_outputs)
    return {path for _, paths in writers for path in paths} - written


def select_unwritten_reads(
    assumptions: Assumptions, state: State, observations: Iterable[Observation]
) -> list[Observation]:
    """Return the tasks' `observations` of outputs that neither `state` nor the running cell stands for."""
    paths = list_unwritten_paths(assumptions.omitted_output_writers, None, state)
    if not (paths := paths - assumptions.omitted_outputs.reused_paths):
        return []
    return select_dependent_observations(
        (item for item in observations if item.signature != OMITTED_WRITE), paths
    )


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
