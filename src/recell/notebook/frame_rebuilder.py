"""Giving restored pandas objects the memory sharing of a fresh run, by executing their cells again."""

import gc
import weakref
from collections.abc import Callable, Iterable
from typing import Any

from recell.formats.errors import RecellError
from recell.notebook.frame_history import may_share_frame_memory
from recell.notebook.live_variables import LiveVariables
from recell.notebook.state import Binding, Origin, State
from recell.notebook.value_description import hash_live_values

GroupValues = dict[Binding, dict[str, Any]]

_CAUSE = "the memory that pandas objects share with arrays"


class FrameRebuilder:
    """Replaces groups of `variables`. `replay_cell` and `is_reproduced` are those of the Runtime."""

    def __init__(
        self,
        variables: LiveVariables,
        replay_cell: Callable[[Origin, str, GroupValues], tuple[dict[str, Any], Any]],
        is_reproduced: Callable[[Binding, dict[str, Any]], bool],
    ) -> None:
        self._variables, self._replay_cell, self._is_reproduced = variables, replay_cell, is_reproduced
        self._executed_origins: weakref.WeakSet[Origin] = weakref.WeakSet()
        self._failed_origins: weakref.WeakSet[Origin] = weakref.WeakSet()

    def add_executed_groups(self, bindings: Iterable[Binding]) -> None:
        """Record that the live objects of `bindings` are those that their cell created."""
        self._executed_origins.update(item.origin for item in bindings)

    def rebuild_frames(self, history: list[Origin]) -> bool:
        """Execute the cells of `history` on each other's objects, unless this process already has.

        Return False, and keep the present objects, if the cells do not reproduce their saved values, or if
        one is volatile and so may have effects that cannot be undone.
        """
        if all(origin in self._executed_origins for origin in history):
            return True
        if any(origin.is_volatile or origin in self._failed_origins for origin in history):
            return False
        variables, state = self._variables, self._variables.state
        groups: GroupValues = {}
        next_states = [*(origin.state for origin in history[1:]), state]
        for origin, next_state in zip(history, next_states, strict=True):
            if not self._advance_groups(groups, origin, next_state):
                self._failed_origins.add(origin)
                return False
            gc.collect(1)  # pandas counts an unreachable object as a reference until it is collected.
        variables.discard_values(groups)
        variables.activate_state(state)
        for binding, values in groups.items():
            variables.install_values(binding, values)
        self._executed_origins.update(history)
        return True

    def _has_equal_items(self, binding: Binding, arrays: dict[str, Any]) -> bool:
        """Ignore writability and axis order, in which `.values` of a restored frame can differ."""
        names = self._variables.state.list_members(binding)
        self._variables.load_variables(names)
        saved = self._variables.get_loaded_values()
        if not names or not binding.group.variables.keys() <= arrays.keys():
            return False
        first, second = (
            hash_live_values({name: values[name].copy() for name in names}, self._variables.namespace.globals)
            for values in (saved, arrays)
        )
        return first == second

    def _advance_groups(self, groups: GroupValues, origin: Origin, next_state: State) -> bool:
        """Execute `origin` on `groups`, and update them to `next_state`. Return whether that succeeded."""
        try:
            values, _ = self._replay_cell(origin, _CAUSE, groups)
        except RecellError:  # The cell failed, or a file that it read has changed.
            return False
        for binding in dict.fromkeys(next_state.bindings.values()):
            if binding.origin is origin and may_share_frame_memory(binding):
                if self._is_reproduced(binding, values):
                    groups[binding] = values
                elif any(item.type_name != "numpy.ndarray" for item in binding.group.variables.values()):
                    return False
                elif self._has_equal_items(binding, values):
                    groups[binding] = values
        for binding in list(groups):
            groups[binding] = {name: groups[binding][name] for name in next_state.list_members(binding)}
            if not groups[binding]:
                del groups[binding]
        return True
