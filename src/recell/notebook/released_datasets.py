"""Closes the files of the datasets that a cell has read and then deleted or rebound.

Such values are kept until the cell is captured, so their finalizers do not release the files' HDF5 locks.
"""

import builtins
import collections
import gc
import sys
import traceback
import types
from collections.abc import Iterable, Iterator
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.fingerprint.open_handles import DATASET_FILE_PREFIX, closed_managers
from recell.formats.errors import LimitExceededError
from recell.formats.module_names import get_package
from recell.notebook.variables.live_variables import LiveVariables
from recell.tracing.library_state.containers import get_attribute_dict

MAX_VISITED_OBJECT_COUNT = 200_000


class ReleasedDatasets:
    """Serves one cell, which adds the variables that it deletes or rebinds to `written_names`."""

    def __init__(self, variables: LiveVariables, written_names: set[str]) -> None:
        self._variables, self._written_names = variables, written_names
        self._has_exceeded_limit = False
        # The keys of the managers that only an unlimited search finds. It is not repeated for them.
        self._held_keys: set[object] = set()

    def close_files(self) -> None:
        """Close the file managers that only the earlier values of `written_names` reference."""
        variables, state = self._variables, self._variables.state
        names = [
            name
            for name in list(self._written_names)
            if (variable := state.get_variable(name))
            and any(key.startswith(DATASET_FILE_PREFIX) for key in variable.global_names)
        ]
        if not names or self._has_exceeded_limit:
            return
        groups = variables.get_groups()
        earlier_values = [groups.get(state.bindings[name], {}).get(name) for name in names]
        try:
            # Copies of a manager have one key, and share its file.
            managers = {
                item._key: item
                for item in self._iterate_managers(earlier_values)
                if item not in closed_managers and item._key not in self._held_keys
            }
            self._discard_held_managers(managers, enters_namespaces=False)
        except LimitExceededError:
            self._has_exceeded_limit = True
            return
        # A module may reach a large table or a library's registry, which must not keep every file locked.
        try:
            self._discard_held_managers(managers, enters_namespaces=True)
        except LimitExceededError:
            keys = set(managers)
            self._discard_held_managers(managers, enters_namespaces=True, max_count=sys.maxsize)
            self._held_keys |= keys - managers.keys()
        for manager in managers.values():
            manager.close()

    def _discard_held_managers(
        self, managers: dict[object, Any], enters_namespaces: bool, max_count: int = MAX_VISITED_OBJECT_COUNT
    ) -> None:
        values = self._list_present_values() if managers else []
        for manager in self._iterate_managers(values, enters_namespaces, max_count):
            managers.pop(manager._key, None)
            if not managers:
                break

    def _list_present_values(self) -> list[Any]:
        values = list(self._variables.collect_namespace_values().values())
        for frame, _ in traceback.walk_stack(None):
            if frame.f_globals is self._variables.namespace.globals and frame.f_code.co_name != "<module>":
                values += frame.f_locals.values()
        return values

    def _iterate_managers(
        self,
        values: Iterable[Any],
        enters_namespaces: bool = False,
        max_count: int = MAX_VISITED_OBJECT_COUNT,
    ) -> Iterator[Any]:
        """Raises LimitExceededError after `max_count` objects."""
        manager_class = getattr(sys.modules.get("xarray.backends.file_manager"), "CachingFileManager", None)
        visited_ids = {id(self._variables), id(self._variables.namespace.globals), id(vars(builtins))}
        pending = collections.deque(values)
        while pending:
            value = pending.popleft()
            if id(value) in visited_ids or _is_excluded(value, enters_namespaces):
                continue
            visited_ids.add(id(value))
            if len(visited_ids) > max_count:
                raise LimitExceededError(f"The values reference over {max_count} objects")
            if type(value) is types.FunctionType:
                visited_ids.update((id(value.__globals__), id(value.__builtins__)))  # type: ignore[attr-defined, unused-ignore]
            if type(value) is manager_class:
                yield value
            else:
                pending += filter(gc.is_tracked, gc.get_referents(value))


def _is_excluded(value: Any, enters_namespaces: bool) -> bool:
    """With `enters_namespaces`, a search covers the user's classes and modules, but not the shell.

    The shell references the earlier values, and a module reaches it through any logger or stream.
    """
    if not enters_namespaces:
        return issubclass(type(value), type | types.ModuleType)
    if issubclass(type(value), type):
        return not is_user_module(getattr(value, "__module__", None))
    if issubclass(type(value), types.ModuleType):
        return not is_user_module(get_attribute_dict(value).get("__name__"))
    return get_package(str(getattr(type(value), "__module__", ""))) in ("IPython", "ipykernel", "recell")
