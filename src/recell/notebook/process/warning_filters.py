"""The warning filters that cells added, as a process setting.

The filters that importing a library adds are no part of it, since the import is repeated. The exception is
one that overrides a cell's "error" filter: the order of the two decides whether a call raises.
"""

import contextlib
import dis
import sys
import traceback
import warnings
from collections.abc import Iterator
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.core import is_core
from recell.libraries.packages import ENGINE_PACKAGES
from recell.notebook.variables.packed_values import pack_values, unpack_values
from recell.tracing.hooks.callers import is_library_code, is_library_import
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.options.error_modes import import_filters

WARNING_FILTERS = "warning filters"
# Equals WARNING_FILTERS if one of them makes a warning an exception, which can affect any cell.
WARNING_ERRORS = "warnings that are errors"
_SHELL_PACKAGES = ENGINE_PACKAGES - {"__main__"}
_IMPORT_OPCODES = (dis.opmap["IMPORT_NAME"], dis.opmap["IMPORT_FROM"])
_REPEATING_MODULES = ("recell.fingerprint.", "recell.notebook.interpreter_state")

# An item of `warnings.filters`: action, message, category, module and line number.
Filter = tuple[Any, ...]


class WarningFilters:
    """There is one per process."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self._namespace = namespace
        self._applied = b""
        self._is_reset = self._has_new_calls = False
        # The ids of the filter lists that were reset. `catch_warnings` installs a temporary one.
        self._reset_list_ids: set[int] = set()
        # By id, each filter that a cell added, and whether it was appended.
        self._added_filters: dict[int, tuple[Filter, bool]] = {}
        for name in ("filterwarnings", "simplefilter", "resetwarnings"):
            wrap_permanently("warnings", name, self._record_call)

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        packed = settings.get(WARNING_FILTERS, b"")
        if packed != self._applied or self._has_new_calls:
            self._set_filters(**unpack_values(packed, self._namespace))
        self._applied, self._has_new_calls = packed, False

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily, leaving no trace in the filters or in what is captured."""
        present, tracked = self._get_filters(), (self._applied, self._has_new_calls)
        try:
            self.apply_settings(settings)
            yield
        finally:
            self._set_filters(**present)
            self._applied, self._has_new_calls = tracked

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""
        if not self._has_new_calls:
            return {}, {WARNING_ERRORS}
        values = self._get_filters()
        self._applied, self._has_new_calls = pack_values(values, self._namespace), False
        self._added_filters = {id(pair[0]): pair for pair in values.get("filters", ())}
        has_errors = any(item[0] == "error" for item, _ in values.get("filters", ()))
        changes = {WARNING_FILTERS: self._applied, WARNING_ERRORS: self._applied if has_errors else b""}
        return changes, set(changes)

    def _get_filters(self) -> dict[str, Any]:
        self._is_reset |= id(warnings.filters) in self._reset_list_ids
        self._reset_list_ids.clear()
        added = self._added_filters
        filters = [added[id(item)] for item in warnings.filters if id(item) in added]
        return {"filters": filters, "is_reset": self._is_reset} if filters or self._is_reset else {}

    def _set_filters(self, filters: Any = (), is_reset: bool = False) -> None:
        module: Any = warnings
        self._added_filters.update((id(pair[0]), pair) for pair in filters)
        self._is_reset, self._reset_list_ids = is_reset, set()
        module.filters[:] = [
            *(item for item, is_appended in filters if not is_appended),
            *(item for item in module.filters if not is_reset and id(item) not in self._added_filters),
            *(item for item, is_appended in filters if is_appended),
        ]
        module._filters_mutated()

    def _record_import_filter(self, item: Filter, previous_filters: list[Any]) -> None:
        """`item` is now the first filter. A repeated import must not put it ahead of a later cell's."""
        added_filters = [other for other in previous_filters if id(other) in self._added_filters]
        overrides_error = any(
            action == "error" and (issubclass(item[2], category) or issubclass(category, item[2]))
            for action, _, category, *_ in added_filters
        )
        if overrides_error and _is_import_statement():
            self._added_filters[id(item)], self._has_new_calls = (item, False), True
            return
        import_filters[id(item)] = item
        if overrides_error and _is_repeated_import():
            module: Any = warnings
            leading_ids = {key for key, (_, is_appended) in self._added_filters.items() if not is_appended}
            index = max(
                (index + 1 for index, other in enumerate(previous_filters) if id(other) in leading_ids),
                default=0,
            )
            module.filters[:] = [*previous_filters[:index], item, *previous_filters[index:]]
            module._filters_mutated()

    def _record_call(self, original: Function, /, *arguments: Any, **keywords: Any) -> None:
        previous_filters = list(warnings.filters)
        original(*arguments, **keywords)
        caller = get_package(dict.get(sys._getframe(2).f_globals, "__name__"))
        if is_library_import():
            if warnings.filters and not keywords.get("append"):
                self._record_import_filter(warnings.filters[0], previous_filters)
        elif not (is_core(caller) or caller in _SHELL_PACKAGES):
            self._has_new_calls = True
            if warnings.filters:
                is_appended = bool(keywords.get("append"))
                item = warnings.filters[-1 if is_appended else 0]
                self._added_filters[id(item)] = item, is_appended
            else:
                self._reset_list_ids.add(id(warnings.filters))


def _is_repeated_import() -> bool:
    """Return whether the engine started the running import, for a restored cell or value."""
    for frame, _ in traceback.walk_stack(None):
        if not is_library_code(frame.f_code):
            return False
        if str(frame.f_globals.get("__name__")).startswith(_REPEATING_MODULES):
            return True
    return True


def _is_import_statement() -> bool:
    """Return whether an import statement of the user's code started the running import."""
    frame = next(
        (frame for frame, _ in traceback.walk_stack(None) if not is_library_code(frame.f_code)), None
    )
    return (
        bool(frame and frame.f_code.co_code[frame.f_lasti] in _IMPORT_OPCODES) and not _is_repeated_import()
    )
