"""Exempting the libraries that a notebook imports first from cyclic garbage collection.

Scanning them takes 70 ms in each full collection (journal/kernel-overhead.md). `gc.freeze` exempts every
object, so it is used only while the notebook has no data that could become cyclic garbage. A large import
statement after that ends the exemption.
"""

import ast
import contextlib
import gc
from collections.abc import Callable
from types import FunctionType, ModuleType

from recell.fingerprint.modules import is_local_module, is_user_module
from recell.formats.cyclic_gc import pause_cyclic_gc


class LibraryFreezer:
    """There is one per process. `collect_values` returns the notebook's variables."""

    def __init__(self, collect_values: Callable[[], dict[str, object]]) -> None:
        self._collect_values = collect_values
        self._may_have_garbage = False

    def record_replay(self) -> None:
        self._may_have_garbage = True

    def prepare_deferred_import(self) -> contextlib.AbstractContextManager[None]:
        """Return the context in which to repeat an import of a restored cell."""
        has_no_data = not self._may_have_garbage and all(map(_is_permanent, self._collect_values().values()))
        return pause_cyclic_gc(freezes_objects=has_no_data, promotes_objects=has_no_data)

    def prepare_statement(self, statement: ast.stmt) -> contextlib.AbstractContextManager[None]:
        """Return the context in which to execute the top-level `statement`."""
        if not (_is_library_import(statement) and all(map(_is_permanent, self._collect_values().values()))):
            self._may_have_garbage = self._may_have_garbage or ast.Call in map(type, ast.walk(statement))
            return contextlib.nullcontext()
        if self._may_have_garbage:
            self._may_have_garbage = False
            gc.collect()
        return pause_cyclic_gc(freezes_objects=True)


def _is_library_import(statement: ast.stmt) -> bool:
    match statement:
        case ast.Import(aliases):
            return not any(is_local_module(alias.name) for alias in aliases)
        case ast.ImportFrom(str(module_name)):
            return not is_local_module(module_name)
    return False


def _is_permanent(value: object) -> bool:
    """Return whether `value` is a module, a library's definition or an object that no cycle can contain."""
    if issubclass(type(value), type | FunctionType):
        return not is_user_module(value.__module__)
    return issubclass(type(value), ModuleType) or not gc.is_tracked(value)
