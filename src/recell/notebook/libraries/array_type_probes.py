"""Keeping xarray's type checks from importing `dask.array`.

xarray imports `dask.array`, and through it much of SciPy, to ask whether a numpy array is a Dask array. That
is an eighth of the CPU time of an edit that uses no Dask (journal/edit-latency.md). No object is a Dask array
before that module is imported, so the check needs no import.
"""

import importlib
import sys
from types import ModuleType
from typing import Any

from recell.libraries.import_hooks import call_after_import
from recell.libraries.patching import Function, patch_function

_PROBE_MODULE = "xarray.namedarray.pycompat"
_ARRAY_MODULE = "dask.array"

_has_skipped_import = False


class _DeferredType(type):
    def __instancecheck__(cls, value: object) -> bool:
        is_imported = _ARRAY_MODULE in sys.modules
        return is_imported and isinstance(value, sys.modules[_PROBE_MODULE].array_type("dask"))


class _DaskArray(metaclass=_DeferredType):
    """Stands for `dask.array.Array` in `isinstance`, also for a caller that keeps it."""


def defer_dask_probe() -> None:
    patch_function(_PROBE_MODULE, "array_type", _get_array_types, is_optional=True)
    patch_function("xarray.namedarray.utils", "is_dask_collection", _is_dask_collection, is_optional=True)
    call_after_import("dask", lambda dask: vars(dask).setdefault("__getattr__", _import_attribute))


def _get_array_types(original: Function, mod: str) -> Any:
    global _has_skipped_import
    if mod != "dask" or _ARRAY_MODULE in sys.modules:
        return original(mod)
    _has_skipped_import = True
    return (_DaskArray,)


def _is_dask_collection(original: Function, x: object) -> Any:
    """Dask's own check starts with this attribute, but importing Dask for it takes 0.1 s."""
    return hasattr(x, "__dask_graph__") and original(x)


def _import_attribute(name: str) -> ModuleType:
    """After the import that xarray would have made, `import dask` is enough to reach `dask.array`."""
    if name != "array" or not _has_skipped_import:
        raise AttributeError(f"module 'dask' has no attribute {name!r}")
    return importlib.import_module(_ARRAY_MODULE)
