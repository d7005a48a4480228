"""Code that a front end's requests run between cells, which reaches variables without their names."""

import contextlib
import gc
from collections.abc import Iterable, Iterator

from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.capture import needs_retry
from recell.notebook.variables.value_description import search_references


class IdleCode:
    """Collects the variables that such code may have changed, to hash them before the next cell."""

    def __init__(self, interpreter: InterpreterState) -> None:
        self._interpreter = interpreter
        self._names: set[str] = set()
        self._has_run_callbacks = False

    def add_callbacks(self) -> None:
        """Account for the handlers of a comm message, which may hold any loaded object."""
        self._has_run_callbacks = True

    @contextlib.contextmanager
    def observe_introspection(self, names: Iterable[str]) -> Iterator[None]:
        """Account for the properties that completion or inspection evaluates, starting from `names`."""
        variables = self._interpreter.variables
        state, values = variables.state, variables.get_loaded_values()
        names = state.find_global_closure(names) & values.keys()
        # Hashing a value that cannot be saved would always count as a change.
        references = {
            name: _list_references(values[name]) for name in names if state.is_unsaved(state.bindings[name])
        }
        try:
            yield
        finally:
            self._names.update(
                name
                for name in names
                if name not in references or references[name].keys() != _list_references(values[name]).keys()
            )

    def report_reads(self, tracker: AccessTracker) -> None:
        """Make the idle period of `tracker` read what was collected, and start a new collection."""
        if not (self._names or self._has_run_callbacks):
            return
        state, loaded_names = (
            self._interpreter.variables.state,
            self._interpreter.variables.get_loaded_values().keys(),
        )
        if self._has_run_callbacks:
            tracker.imports.update(self._interpreter.modules.import_digests)
        # Reading these would wait for the tasks of their cell, after which they are hashed anyway.
        bindings = ((name, state.bindings[name]) for name in loaded_names)
        pending_names = {
            name for name, item in bindings if item.origin.wait_until_saved and needs_retry(item.group)
        }
        tracker.read_variables(
            name
            for name in loaded_names
            if (self._has_run_callbacks or name in self._names)
            and pending_names.isdisjoint(state.find_global_closure([name]))
        )
        self._names, self._has_run_callbacks = set(), False


def _list_references(value: object) -> dict[tuple[int, int], object]:
    """Return the edges between the objects of `value`, each with its target, which keeps the ids unique."""
    owners = search_references(value)[0]
    return {(key, id(item)): item for key, owner in owners.items() for item in gc.get_referents(owner)}
