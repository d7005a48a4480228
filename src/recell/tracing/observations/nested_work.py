"""Combines what a cell or task read and wrote with what the tasks that it submitted did."""

import itertools
import os
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from recell.formats.trace import EffectKind, FileEffect, Observation, ObservationKind, View
from recell.tracing.environment.job_variables import observe_job_assignments
from recell.tracing.environment.library_inputs import VARIABLE_KINDS, LibraryInputs, unpack_observations
from recell.tracing.environment.script_arguments import is_arguments_input
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.path_origins import match_origin
from recell.tracing.locations.paths import PathMapper, is_covered, strip_selector
from recell.tracing.observations.identity import WORKING_DIRECTORY, observe_identity
from recell.tracing.observations.resolution import Trace, observe_location
from recell.tracing.outputs.trees import list_kept_paths, map_requests
from recell.tracing.scope import suspend_tracing


def merge_observations(
    trace: Trace, nested: Iterable[Observation], nested_effects: Sequence[FileEffect], view: View
) -> set[Observation]:
    """Return the observations of work that started under `view`, with the `nested` ones of its tasks.

    A task takes an absolute path in its arguments as a literal. If the work may have derived that path
    from the notebook's location, a copy of the notebook would pass another one.
    """
    observations = {*trace.observations, observe_identity(WORKING_DIRECTORY, view)}
    mapper = PathMapper(view)

    def find_derived_subject(path: str) -> str | None:
        if not path.startswith("/") or not (trace.knows_location or trace.derived_paths):
            return None
        root = match_origin(path, trace.derived_paths) or ""
        subject = mapper.to_subject(path, root)
        return subject if subject != path and (root or trace.knows_location) else None

    members = list(nested)
    # The variables of tasks are compared with those of `view` below, which lack these assignments.
    observations.update(observe_job_assignments(members, view))
    if not (trace.knows_location or trace.derived_paths):  # Files, which may be many, then stay as they are.
        file_kind = ObservationKind.FILE
        observations.update([item for item in members if item.kind is file_kind])
        members = [item for item in members if item.kind is not file_kind]
    libraries = LibraryInputs(view)
    for item in members:
        if item.kind is ObservationKind.LIBRARIES:
            members += map(libraries.rebase_options, unpack_observations(item))
            continue
        if is_arguments_input(item):
            continue  # They are a part of the interpreter's state, on which every cell depends.
        # The task saw other values of variables only if the work assigned them.
        if item.kind in VARIABLE_KINDS and item.signature != libraries.signature:
            with suspend_tracing():
                (item,) = libraries.observe_subjects([(item.kind, item.subject)])
        elif item.kind is ObservationKind.ENVIRONMENT_VARIABLE:
            item = replace(item, state=get_variable_state(item.subject, view.environ))
        path = strip_selector(item.subject)
        if subject := find_derived_subject(path):
            observations.add(replace(item, subject=subject + item.subject.removeprefix(path)))
        observations.add(item)
    if any(find_derived_subject(effect.path) for effect in nested_effects):
        observations.add(observe_location(view))
    if trace.new_paths:
        written_paths = {*(item.path for item in trace.writes), *(item.path for item in nested_effects)}
        with suspend_tracing():
            return {item for item in observations if not _is_own_output(item, trace, written_paths, mapper)}
    return observations


def _is_own_output(item: Observation, trace: Trace, written_paths: set[str], mapper: PathMapper) -> bool:
    """Return whether `item` is of a file that the work or its tasks created, and only then examined."""
    path = strip_selector(item.subject)
    if is_covered(path, trace.temporary_trees):
        return True
    return (
        item.kind in (ObservationKind.FILE, ObservationKind.PROBE)
        and item.state != ABSENT
        and is_covered(path, trace.new_paths)
        and (path in written_paths or not os.path.lexists(mapper.require_path(path)))
    )


def merge_effects(
    trace: Trace, effects: Sequence[FileEffect], nested: Sequence[FileEffect], view: View
) -> list[FileEffect]:
    """Return a cell's `effects` and the `nested` ones of its finished tasks, in an order to replay.

    The two ran interleaved: a cell may empty a directory that its tasks then fill, or delete what they
    wrote. The files that exist now show which came last.
    """
    if trace.temporary_trees:
        nested = [effect for effect in nested if not is_covered(effect.path, trace.temporary_trees)]
    own_paths = {effect.path for effect in effects if effect.kind != EffectKind.DELETE}
    deleted_trees = {effect.path for effect in effects if effect.kind == EffectKind.DELETE}
    if not deleted_trees:
        return [*nested, *effects]
    mapper = PathMapper(view)

    paths = [
        effect.path
        for effect in nested
        if effect.kind != EffectKind.DELETE
        and effect.path not in own_paths
        and is_covered(effect.path, deleted_trees)
    ]
    leaves = list(set(paths) - {path.rpartition("/")[0] for path in paths})

    def select_existing(subjects: list[str]) -> set[str]:
        return set(
            itertools.compress(
                subjects, map_requests(os.path.lexists, list(map(mapper.require_path, subjects)))
            )
        )

    with suspend_tracing():
        existing = list_kept_paths(select_existing(leaves)).intersection(paths)
        existing |= select_existing(list(set(paths).difference(leaves, existing)))
    earlier: list[FileEffect] = []
    later: list[FileEffect] = []
    for effect in nested:
        (later if effect.kind != EffectKind.DELETE and effect.path in existing else earlier).append(effect)
    return [*earlier, *effects, *later]
