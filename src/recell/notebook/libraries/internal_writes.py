"""Finding a cell's writes to the parts of libraries that are too numerous for the watch.

Comparing every function and every row of every table after each cell would cost more than most cells. These
are therefore copied only when a cell is about to reach them: a function when the interpreter reports that
user code accesses its defaults or code, and a table when the cell's code loads an attribute of its name.
"""

import contextlib
import sys
from collections.abc import Callable, Iterator, Set
from functools import partial
from types import FunctionType, ModuleType
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.tracing.library_state.containers import Items, get_attribute_dict
from recell.tracing.library_state.nodes import has_identical_items
from recell.tracing.library_state.owners import find_defining_package
from recell.tracing.library_state.watch import LibraryWatch

FUNCTION_EVENTS = ("object.__getattr__", "object.__setattr__", "object.__delattr__")
FUNCTION_FIELDS = ("__code__", "__defaults__", "__kwdefaults__")


class InternalWrites:
    """There is one for each execution of a cell."""

    def __init__(self, watch: LibraryWatch) -> None:
        self._watch = watch
        self._initial_modules: dict[str, Any] | None = None
        self._snapshots: dict[int, tuple[str, Callable[[], Items], Items]] = {}

    def add_function(self, function: FunctionType) -> None:
        """Is called before user code accesses one of the FUNCTION_FIELDS of `function`."""
        if not is_user_module(package := find_defining_package(function)):
            self._add_snapshot(function, package, partial(_read_function, function))

    def add_attributes(self, names: Set[str]) -> None:
        """Is called before code runs that may load the attributes `names`."""
        if "modules" in names and self._initial_modules is None:
            self._initial_modules = sys.modules.copy()
        for name in names & self._watch.tables.keys():
            for package, table in self._watch.tables[name].values():
                if self._watch.is_tracked_elsewhere(table):
                    continue
                # The watch judges the keys of a dictionary, to which its library may add lazily.
                rows = table.copy() if type(table) is dict else table
                self._add_snapshot(table, package, partial(_read_rows, rows))

    @contextlib.contextmanager
    def exclude_import(self) -> Iterator[None]:
        """Ignore the entries that importing a library in this context assigns in `sys.modules`."""
        initial = self._initial_modules
        previous = {} if initial is None else sys.modules.copy()
        try:
            yield
        finally:
            if initial is not None:
                items = sys.modules.copy().items()
                initial.update(item for item in items if previous.get(item[0], previous) is not item[1])

    def find_changed_packages(self) -> set[str]:
        packages = {
            package
            for package, read_items, items in self._snapshots.values()
            if not has_identical_items(items, read_items())
        }
        return packages | {"sys"} if self._has_assigned_modules() else packages

    def _add_snapshot(self, owner: object, package: str, read_items: Callable[[], Items]) -> None:
        if id(owner) not in self._snapshots:
            self._snapshots[id(owner)] = package, read_items, read_items()

    def _has_assigned_modules(self) -> bool:
        """Return whether `sys.modules` has changed otherwise than by imports."""
        if (initial := self._initial_modules) is None:
            return False
        present = sys.modules.copy()
        if any(name not in present or present[name] is not module for name, module in initial.items()):
            return True
        return not all(_is_imported(name, present) for name in present.keys() - initial.keys())


def _is_imported(name: str, modules: dict[str, Any]) -> bool:
    is_module = issubclass(type(module := modules.get(name)), ModuleType)
    spec = get_attribute_dict(module).get("__spec__") if is_module else None
    # Only the import system sets `_initializing`.
    return spec is not None and spec.name == name and hasattr(spec, "_initializing")


def _read_function(function: FunctionType) -> Items:
    keyword_defaults = function.__kwdefaults__ or {}
    return _read_rows([function.__code__, *(function.__defaults__ or ()), *keyword_defaults.values()])


def _read_rows(table: object) -> Items:
    """Return the rows of `table`, each followed by its own items."""
    return dict(enumerate(item for row in _list_items(table) for item in (row, *_list_items(row))))


def _list_items(value: Any) -> list[Any]:
    if type(value) is dict:
        return [*value, *value.values()]
    return list(value) if type(value) in (list, tuple, set) else []
