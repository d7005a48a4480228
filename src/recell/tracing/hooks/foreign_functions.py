"""Finding the packages that call native code through ctypes. Many import it only for its data types."""

import ctypes
import functools
from typing import Any

from recell.formats.module_names import get_package
from recell.tracing.hooks.callers import find_caller
from recell.tracing.hooks.patching import Function, wrap_permanently

foreign_function_callers: set[str] = set()

_FOREIGN_TYPES = (ctypes.CDLL, ctypes._CFuncPtr, ctypes._Pointer)  # type: ignore[attr-defined]
_PYTHON_API_FLAG: int = ctypes._FUNCFLAG_PYTHONAPI  # type: ignore[attr-defined]


@functools.cache
def install_foreign_function_hook() -> None:
    """A package that loads a shared library in each call holds no object that the watch could find."""
    for name in ("CDLL.__init__", "CDLL.__getitem__"):
        wrap_permanently("ctypes", name, _access_library)


def is_foreign_object(value: Any) -> bool:
    """Return whether `value` is a pointer, a shared library or a function of one, except Python's."""
    if not issubclass(cls := type(value), _FOREIGN_TYPES):
        return False
    return not (getattr(cls, "_flags_", 0) | getattr(cls, "_func_flags_", 0)) & _PYTHON_API_FLAG


def _access_library(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    if is_foreign_object(arguments[0]):
        foreign_function_callers.add(get_package(find_caller()[0]))
    return original(*arguments, **keywords)
