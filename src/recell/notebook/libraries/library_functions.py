"""The functions of audited libraries through which user code reaches state that the watch leaves out."""

import functools
import gc
import itertools
import sys
from types import FunctionType
from typing import Any

from recell.fingerprint.addresses import take_unvisited
from recell.fingerprint.function_caches import CACHED_FUNCTION_TYPE
from recell.fingerprint.instance_state import find_content_reader, find_native_base
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.registry import find_reducer
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES, is_audited
from recell.tracing.library_state.containers import get_attribute_dict

_DISPATCHER_CODE = functools.singledispatch(len).__code__  # type: ignore[attr-defined]
_FUNCTION_TYPES = frozenset({FunctionType, CACHED_FUNCTION_TYPE})
_HOLDER_TYPES = frozenset({dict, frozenset, functools.partial, list, set, tuple})


@functools.lru_cache(maxsize=1)
def list_dispatchers(module_count: int) -> list[tuple[str, FunctionType]]:
    """Return the package and the object of each `singledispatch` function, for `module_count` modules."""
    return [
        (package, value)
        for name, module in list(sys.modules.items())
        if is_audited(package := get_package(name)) and package not in ENGINE_PACKAGES
        if issubclass(type(module), type(sys))
        for value in list(get_attribute_dict(module).values())
        if type(value) is FunctionType and "registry" in vars(value) and value.__code__ is _DISPATCHER_CODE
    ]


@functools.cache
def list_caller_names(cache: Any) -> set[str]:
    """Return the names of the cached function `cache`, and of the functions of its module that call it."""
    scope = dict(getattr(cache.__wrapped__, "__globals__", {}))
    names = {name for name, value in scope.items() if value is cache}
    return names | {
        name
        for name, value in scope.items()
        if type(function := _unwrap_function(value)) is FunctionType
        and not names.isdisjoint(function.__code__.co_names)
    }


def list_held_function_names(values: list[Any]) -> set[str]:
    """Return the names of the library functions among `values`, and in their containers and partials."""
    names: set[str] = set()
    visited_ids: set[int] = set()
    while values:
        names.update(
            getattr(item, "__name__", "")
            for item in _select_instances(values, _FUNCTION_TYPES)
            if not is_user_module(getattr(item, "__module__", None))
        )
        holders = take_unvisited(_select_instances(values, _HOLDER_TYPES), visited_ids)
        # The garbage collector tracks every function, and every container that leads to one.
        values = list(filter(gc.is_tracked, gc.get_referents(*holders)))
    return names


def has_native_state(value: object) -> bool:
    """Return whether `value` has fields that can be neither read nor serialized."""
    return not (find_content_reader(find_native_base(type(value))) or find_reducer(type(value)))


def _select_instances(values: list[Any], classes: frozenset[Any]) -> list[Any]:
    return list(itertools.compress(values, map(classes.__contains__, map(type, values))))


def _unwrap_function(value: object) -> Any:
    while type(value) is FunctionType and "__wrapped__" in vars(value):
        value = vars(value)["__wrapped__"]
    return value
