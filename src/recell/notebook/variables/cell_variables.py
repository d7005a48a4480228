"""Capturing the variables that a cell changed, including the other holders of a shared object."""

import collections
import sys
from collections.abc import Callable
from typing import Any

from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.records import CellRecord, IndexLink, Read, ReadKind, get_owner_module
from recell.notebook.temporary_directories import take_new_directories
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.capture import HELD_BY_LIBRARY, VariableChanges, capture_variables
from recell.notebook.variables.external_variables import (
    OPEN_FIGURES,
    PYPLOT,
    collect_external_values,
    get_open_figures,
)
from recell.notebook.variables.frame_references import (
    DISPLAYED_BLOCK,
    is_block_references,
    list_block_references,
)
from recell.notebook.variables.lazy_arrays import get_cached_digest, identify_backend, is_array_cache
from recell.notebook.variables.live_variables import is_tracked_name
from recell.notebook.variables.value_description import search_references


class CellVariables:
    """Adds the cell's dependencies on variables to `reads`. `report_unsaved` gets unsaved changes.

    `used_modules` are the modules that the cell could use.
    """

    def __init__(
        self,
        interpreter: InterpreterState,
        tracker: AccessTracker,
        reads: set[Read],
        report_unsaved: Callable[[str], None],
        used_modules: set[str],
    ) -> None:
        self._used_modules = used_modules
        self._interpreter, self._state = interpreter, interpreter.variables.state
        self._tracker, self._reads, self._report_unsaved = tracker, reads, report_unsaved

    def capture_changes(
        self, record: CellRecord, local_modules: set[str], uses_plots: bool
    ) -> VariableChanges:
        """Fill in the variables of `record`, for a cell that could use `local_modules`."""
        tracker = self._tracker
        self._distinguish_new_classes()
        changes = self._capture_variables(local_modules, uses_plots, record.is_cheap)
        if self._rewrite_holders(self._find_definition_holders(changes) | self._find_index_holders(changes)):
            changes = self._capture_variables(local_modules, uses_plots, record.is_cheap)
        self._add_holding_packages(changes)
        self._read_block_references(changes)
        source_names = [*sorted(tracker.reads), *sorted(changes.values.keys() - tracker.writes)]
        indexes = self._interpreter.variables.indexes.link_groups(
            changes.groups, changes.indexes, self._state, source_names
        )
        record.cached_arrays = self._capture_array_caches(indexes, changes)
        if record.has_result:
            record.cached_arrays += self._capture_displayed_blocks(indexes, changes)
        record.groups, record.deleted_names = changes.groups, changes.deleted_names
        record.temporary_directories = take_new_directories()
        if not record.temporary_directories:
            record.inherited_names, record.earlier_groups = changes.inherited_names, changes.earlier_groups
        return changes

    def _distinguish_new_classes(self) -> None:
        variables = self._interpreter.variables
        values = {
            name: variables.namespace.get(name) for name in filter(is_tracked_name, self._tracker.writes)
        }
        keys = variables.classes.distinguish_classes(values, self._state)
        self._reads.update(Read(ReadKind.EQUAL_CLASS, key) for key in keys)

    def _read_block_references(self, changes: VariableChanges) -> None:
        """Depend on the variables that decided whether the cell's writes to frames copied their blocks."""
        self._reads.update(
            Read(kind, f"{link.name} {link.position}")
            for kind in (ReadKind.INDEX_HOLDERS, ReadKind.ARRAY_CACHE)
            for link, item in self._interpreter.variables.indexes.iterate_indexes(
                self._state, changes.mutated_names
            )
            if is_block_references(item.value) and self._state.hash_aliases(link.name)
        )

    def _capture_displayed_blocks(
        self, indexes: dict[IndexLink, Any], changes: VariableChanges
    ) -> list[tuple[IndexLink, bytes]]:
        """Return the references of blocks among `indexes` that the cell's result adds to."""
        if not any(map(is_block_references, indexes.values())):
            return []
        result: Any = self._interpreter.shell.displayhook._
        parts = search_references(result)[0] if type(result) in (dict, list, tuple) else {id(result): result}
        # A frame that is itself displayed adds no reference.
        objects = [
            part for key, part in parts.items() if not any(key in item for item in changes.objects.values())
        ]
        displayed_ids = set(map(id, list_block_references(objects)))
        return [(link, DISPLAYED_BLOCK) for link, index in indexes.items() if id(index) in displayed_ids]

    def _add_holding_packages(self, changes: VariableChanges) -> None:
        """Make each use of an unsaved value a use of the libraries that hold a part of it."""
        for name, variable in (item for group in changes.groups for item in group.variables.items()):
            if variable.error:
                packages = self._interpreter.libraries.objects.find_holding_packages(changes.objects[name])
                variable.modules = sorted(packages.union(variable.modules))

    def _rewrite_holders(self, holders: set[str]) -> bool:
        """Count `holders`, saved with a copy of a changed object, as written. Return whether any is new."""
        holders = holders - self._tracker.writes
        self._tracker.read_variables(holders)
        self._tracker.writes |= {name for name in holders if not get_owner_module(name)}
        return bool(holders)

    def _capture_variables(
        self, local_modules: set[str], uses_plots: bool, is_cheap: bool
    ) -> VariableChanges:
        state, interpreter, tracker = self._state, self._interpreter, self._tracker
        external_values = collect_external_values(local_modules)
        owner_modules = {name for name in local_modules if name in sys.modules}
        if uses_plots:
            owner_modules.add(PYPLOT)
            if get_open_figures() or OPEN_FIGURES in state.bindings:
                external_values[OPEN_FIGURES] = get_open_figures()
        read_names = set(filter(is_tracked_name, tracker.reads))
        read_names |= {name for name in state.external_names if get_owner_module(name) in owner_modules}
        changes = capture_variables(
            interpreter.variables,
            read_names,
            tracker.writes,
            external_values,
            interpreter.modules.initial_digests,
            interpreter.modules.initial_resources,
            self._list_held_objects(is_cheap),
        )
        if any(
            item.error == HELD_BY_LIBRARY for group in changes.groups for item in group.variables.values()
        ):
            interpreter.libraries.internal_writes.retain_names()
        bound_names = sorted(read_names & state.bindings.keys())
        changed_names = changes.values.keys() | tracker.writes | changes.mutated_names
        selectors = tracker.parts.get_selectors(read_names, changed_names, local_modules, self._used_modules)
        read_counts = collections.Counter(state.bindings[name] for name in bound_names)
        self._reads.update(
            (Read(ReadKind.VALUE, name) for name in read_names - selectors.keys()),
            (Read(ReadKind.PART, name + selector) for name in selectors for selector in selectors[name]),
            # The digests of parts do not show which of them another variable that it read holds.
            (Read(ReadKind.ALIASES, name) for name in selectors if read_counts[state.bindings[name]] > 1),
            (Read(ReadKind.PRESENCE, name) for name in tracker.probes - read_names if is_tracked_name(name)),
            (Read(ReadKind.NAMES, name) for name in [*owner_modules, *[""] * tracker.lists_names]),
            (
                Read(ReadKind.ALIASES, name)
                for name in bound_names
                if state.bindings[name] in changes.mutated_bindings
            ),
            [Read(ReadKind.SHARING, " ".join(bound_names))] * (len(bound_names) > 1),
        )
        return changes

    def _list_held_objects(self, is_cheap: bool) -> dict[int, object]:
        interpreter = self._interpreter
        return (
            interpreter.libraries.internal_writes.list_held_objects(is_cheap)
            | interpreter.library_options.list_held_objects()
        )

    def _capture_array_caches(
        self, indexes: dict[IndexLink, Any], changes: VariableChanges
    ) -> list[tuple[IndexLink, bytes]]:
        """Return the caches among `indexes` that the cell left filled. Depend on them if they mattered."""
        monitor = self._interpreter.lazy_arrays
        caches = {link: index for link, index in indexes.items() if is_array_cache(index)}
        earlier = {link: cache for link, cache in caches.items() if link.is_earlier}
        saved_ids = changes.collect_object_ids(
            changes.values.keys() - changes.inherited_names if earlier else ()
        )
        relevant = monitor.find_relevant_backends(saved_ids, set(map(id, earlier.values())))
        relevant.update(identify_backend(caches[link]) for link in caches.keys() - earlier.keys())
        backends = {link: identify_backend(cache) for link, cache in earlier.items()}
        is_traced = relevant <= set(backends.values())  # A copy does not show which cache it came from.
        self._reads.update(
            Read(ReadKind.ARRAY_CACHE, f"{link.name} {link.position}")
            for link, backend_id in backends.items()
            if link.name in self._tracker.reads and (backend_id in relevant or not is_traced)
        )
        return [
            (link, digest)
            for link, cache in caches.items()
            if (digest := get_cached_digest(cache)) and (monitor.is_requested(cache) or not link.is_earlier)
        ]

    def _find_index_holders(self, changes: VariableChanges) -> set[str]:
        """Return the variables that hold an index that the cell changed."""
        holders: set[str] = set()
        new_names = changes.values.keys() - changes.inherited_names
        held_ids = changes.collect_object_ids(new_names)
        array_uses = [use for name in new_names for use in changes.array_uses[name]]
        for name, position, _ in self._interpreter.variables.indexes.find_changed_indexes(
            self._state, self._tracker.reads | changes.values.keys(), held_ids, array_uses
        ):
            self._reads.add(Read(ReadKind.INDEX_HOLDERS, f"{name} {position}"))
            holders.update(holder for holder, _ in self._state.list_index_holders(name, position))
        return holders

    def _find_definition_holders(self, changes: VariableChanges) -> set[str]:
        """Return the variables that may hold a class or function that the cell mutated."""
        if not changes.mutated_names:
            return set()
        variables, live = self._state.get_variables(), self._interpreter.variables
        class_keys = live.classes.find_mutated_classes()
        holders = {name for key in class_keys for name in self._list_holders(key)}
        for name in sorted(changes.mutated_names & variables.keys()):
            if variables[name].is_definition and not isinstance(live.get_loaded_values()[name], type):
                self._report_unsaved(f"set an attribute of {name}")
                holders.update(other for other, item in variables.items() if item.has_notebook_code)
        return holders

    def _list_holders(self, key: str) -> list[str]:
        self._reads.add(Read(ReadKind.HOLDERS, key))
        return self._state.list_holders(key)
