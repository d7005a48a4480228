"""Which restored cells must be replayed before code can run, and whether a replay can be trusted.

Restoring a cell executes nothing, so the process then lacks whatever the cell left behind that is not a saved
value: objects that cannot be loaded, and the state of libraries. `plan_replay` is the one place that decides
how to get those back. The functions here are pure. They read records and a `Progress`, never the source of a
cell or a live object. journal/replay-policy.md compares this policy with executing every cheap cell.
"""

from collections.abc import Collection, Container, Iterable, Mapping, Set
from typing import NamedTuple

from recell.notebook.records import CellRecord, Group, ReadKind, Variable
from recell.notebook.replay.lineage import (
    UNKNOWN_CHANGE,
    get_setting_library,
    get_use_setting,
    has_content,
    is_state_setting,
)
from recell.notebook.state import Binding, Origin, State

# A library setting, and the value that it had after a cell of its lineage.
LibraryVersion = tuple[str, bytes]


class Progress(NamedTuple):
    """What a process already has: the objects of `bindings`, and the library changes up to `versions`."""

    bindings: Container[Binding]
    versions: Set[LibraryVersion]

    def has_library_changes(self, origin: Origin) -> bool:
        return list_versions(origin.record) <= self.versions


def plan_replay(
    state: State,
    progress: Progress,
    bindings: Iterable[Binding] = (),
    settings: Iterable[str] = (),
    origins: Iterable[Origin] = (),
    can_restart: bool = True,
) -> list[Origin]:
    """Return, in order, the cells to replay so that code can use `bindings` and libraries in `state`.

    `settings` name the lineages of those libraries (see lineage.py).
    The result includes `origins`, and whatever each of its cells needs in turn. A process that
    `can_restart` gets back to an earlier state of a library in that way, which a kernel cannot.
    """
    plan = _collect_lineages([*origins, *_list_requirements(state, progress, bindings, settings)], progress)
    # A change to a library cannot be undone. An earlier cell that depends on the library, and whose objects
    # may be needed later, is therefore replayed first if that is cheap, or if there is no second chance.
    if any(any(map(is_state_setting, origin.record.library_changes)) for origin in plan):
        for origin in reversed(list_pending_origins(state, progress)):
            later_origins = [item for item in plan if item.position > origin.position]
            settings = set(filter(is_state_setting, origin.record.list_reads(ReadKind.SETTING)))
            if origin not in plan and any(
                settings & item.record.library_changes.keys() for item in later_origins
            ):
                lineage = _collect_lineages([origin], progress)
                if all(item.record.is_cheap for item in lineage - plan) or (
                    not can_restart and find_changed_libraries(origin, later_origins)
                ):
                    plan |= lineage
    return _sort_origins(plan)


def list_pending_origins(state: State, progress: Progress) -> list[Origin]:
    """Return, in order, the cells to replay if every variable of `state` were needed."""
    origins = _list_requirements(state, progress, state.bindings.values(), ())
    return _sort_origins(_collect_lineages(list(origins), progress))


def find_dependent_origins(state: State, progress: Progress, origins: Iterable[Origin]) -> set[Origin]:
    """Return `origins`, and the pending cells of `state` whose replay needs one of them."""
    pending = [item for item in state.library_origins if not progress.has_library_changes(item)]
    dependents = set(origins)
    for origin in _sort_origins(_collect_lineages(pending + list_pending_origins(state, progress), progress)):
        if not dependents.isdisjoint(_list_predecessors(origin, progress)):
            dependents.add(origin)
    return dependents


def find_changed_libraries(origin: Origin, later_origins: Iterable[Origin]) -> list[str]:
    """Return the libraries outside the core that `origin` used, and `later_origins` were seen to change."""
    libraries = {
        get_setting_library(name) for item in later_origins for name in list_seen_changes(item.record)
    }
    return sorted(libraries.intersection(origin.record.used_libraries))


def list_seen_changes(record: CellRecord) -> list[str]:
    """Return the settings of the libraries that `record` was seen to change."""
    return [setting for setting, digest in record.library_changes.items() if digest != UNKNOWN_CHANGE]


def list_versions(record: CellRecord) -> set[LibraryVersion]:
    return {(setting, record.settings[setting]) for setting in record.library_changes}


def find_foreign_libraries(state: State, progress: Progress, record: CellRecord | None = None) -> list[str]:
    """Return the libraries that cells outside `state` have changed, of those on which `record` depends."""
    versions = set(progress.versions).difference(
        *(list_versions(item.record) for item in state.library_origins)
    )
    settings = {setting for setting, _ in versions}
    if record is not None:
        settings.intersection_update(record.list_reads(ReadKind.SETTING))
    return sorted(set(map(get_setting_library, settings)))


def find_missed_origins(state: State, progress: Progress, record: CellRecord) -> list[Origin]:
    """Return the cells that had to be replayed before the execution `record`, but were not.

    That happens if a cell reaches a library only through a plugin, which nothing shows beforehand.
    """
    settings = set(record.list_reads(ReadKind.SETTING))
    return [
        origin
        for origin in state.library_origins
        if not (settings.isdisjoint(origin.record.library_changes) or progress.has_library_changes(origin))
        and not _is_optional_fit(origin, settings)
    ]


def has_same_values(groups: Iterable[Group], variables: Mapping[str, Variable]) -> bool:
    """Return whether another execution's `variables` equal the saved `groups`, where those have content."""
    return all(
        name in variables and saved.get_content_digest() in (b"", variables[name].get_content_digest())
        for group in groups
        for name, saved in group.variables.items()
    )


def has_same_library_changes(saved: Mapping[str, bytes], changes: Mapping[str, bytes]) -> bool:
    """Return whether two executions made the same `library_changes`, as far as both have content."""
    pairs = ((digest, changes[setting]) for setting, digest in saved.items() if setting in changes)
    return all(first == second for first, second in pairs if has_content(first) and has_content(second))


def is_reproduction(saved: CellRecord, record: CellRecord) -> bool:
    """Return whether the objects and library changes of the execution `record` can stand for `saved`."""
    variables = {name: variable for group in record.groups for name, variable in group.variables.items()}
    return (
        not saved.has_unverifiable_values()
        and saved.text_digest == record.text_digest
        and has_same_values(saved.groups, variables)
        and has_same_library_changes(saved.library_changes, record.library_changes)
    )


def has_unsaved_groups(saved: CellRecord, record: CellRecord) -> bool:
    """Return whether `saved` has each group that the execution `record` could not save.

    Otherwise adopting `saved` drops the live objects of that group, and only a replay can rebuild them.
    """
    saved_names = {frozenset(group.variables) for group in saved.groups}
    return all(frozenset(group.variables) in saved_names for group in record.groups if group.has_errors())


def _collect_lineages(pending: list[Origin], progress: Progress) -> set[Origin]:
    origins: set[Origin] = set()
    while pending:
        if (origin := pending.pop()) not in origins:
            origins.add(origin)
            pending += _list_predecessors(origin, progress)
    return origins


def _list_predecessors(origin: Origin, progress: Progress) -> set[Origin]:
    settings = origin.record.list_reads(ReadKind.SETTING)
    settings += map(get_use_setting, origin.record.used_libraries)
    return _list_requirements(origin.state, progress, origin.list_inputs(), settings)


def _list_requirements(
    state: State, progress: Progress, bindings: Iterable[Binding], settings: Iterable[str]
) -> set[Origin]:
    bindings = list(bindings)
    origins = {item.origin for item in bindings if item not in progress.bindings and state.is_unsaved(item)}
    if required_settings := set(settings):
        origins.update(
            origin
            for origin in state.library_origins
            if not required_settings.isdisjoint(origin.record.library_changes)
            and not progress.has_library_changes(origin)
            and not (_is_optional_fit(origin, required_settings) and _is_bypassed(origin, progress, bindings))
        )
    return origins


def _is_optional_fit(origin: Origin, settings: set[str]) -> bool:
    """Return whether `origin` is a random fit that was not seen to change any of `settings`."""
    changes = origin.record.library_changes
    return origin.record.is_random_fit and not any(map(is_state_setting, settings.intersection(changes)))


def _is_bypassed(origin: Origin, progress: Progress, bindings: Collection[Binding]) -> bool:
    """Return whether code uses the saved objects of `origin`, or has used its libraries without a replay."""
    is_loaded = any(item in bindings or item in progress.bindings for item in origin.bindings)
    return is_loaded or bool(find_foreign_libraries(origin.state, progress, origin.record))


def _sort_origins(origins: Iterable[Origin]) -> list[Origin]:
    return sorted(origins, key=lambda origin: origin.position)
