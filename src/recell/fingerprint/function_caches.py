"""Reading and filling the cache of a `functools.lru_cache` function, which offers no access to it."""

import functools
import gc
import types
from collections.abc import Iterable
from typing import Any

from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package

# Positional arguments, keyword arguments and result.
CacheEntry = tuple[tuple[Any, ...], tuple[tuple[str, Any], ...], Any]

CACHED_FUNCTION_TYPE = type(functools.cache(len))

# Their results depend only on their arguments. Those of a library may depend on a generator or an option.
_PURE_MODULES = ("cmath", "math")
_PURE_BUILTINS = frozenset(
    {"abs", "all", "any", "bool", "divmod", "enumerate", "float", "int", "len", "list", "max", "min", "pow"}
    | {"range", "reversed", "round", "sorted", "str", "sum", "tuple", "zip"}
)
_MISSING = object()


def list_cache_entries(wrapper: Any) -> list[CacheEntry]:
    """Return the entries of `wrapper` from the oldest on, or none if `set_cache_entries` cannot fill it."""
    entry_count, parameters = wrapper.cache_info().currsize, wrapper.cache_parameters()
    if not entry_count or type(wrapper.__wrapped__) is not types.FunctionType:
        return []
    referents = gc.get_referents(wrapper)
    start, stride, keyword_marker = _find_cache_layout()
    if parameters["maxsize"] is None:
        items: list[Any] = list(
            next(item for item in referents if type(item) is dict and item is not vars(wrapper)).items()
        )
    else:
        items = [
            referents[start + index * stride : start + index * stride + 2] for index in range(entry_count)
        ]
    return [(*_parse_key(key, parameters["typed"], keyword_marker), result) for key, result in items]


def list_stateful_entries(wrapper: Any) -> list[CacheEntry]:
    """Return the entries of `wrapper` that can come to differ from what a new call would return.

    That is all of them if the function reads data besides its arguments, and else the mutable ones.
    """
    if not (entries := list_cache_entries(wrapper)) or _reads_outer_data(wrapper):
        return entries
    if not is_user_module(wrapper.__wrapped__.__module__):
        return list(filter(is_mutable, entries))
    if not _is_pure(wrapper):
        return entries
    return [entry for entry in entries if is_mutable(entry) or not _is_plain(entry[:2])]


def _is_plain(argument: object) -> bool:
    """Any other argument, such as a function or a path, may lead to data outside it."""
    return all(map(_is_plain, argument)) if type(argument) is tuple else type(argument) in ATOM_ENCODERS


def _is_pure_numpy(value: Any, path: tuple[str, ...]) -> bool:
    """Return whether the attributes `path` of `value` lead to a number or to an array function of numpy."""
    for name in path:
        if type(value) is types.ModuleType and get_package(value.__name__) == "numpy":
            value = vars(value).get(name)
    cls = type(value)
    is_function = (
        cls.__name__ in ("ufunc", "_ArrayFunctionDispatcher") and get_package(cls.__module__) == "numpy"
    )
    return is_function or (bool(path) and cls is float)


def _is_pure(wrapper: Any) -> bool:
    """Return whether the function uses only its arguments, itself, and pure functions of libraries."""
    function = wrapper.__wrapped__
    references = analyze_code(function.__code__)
    for name in references.global_names:
        value = dict.get(function.__globals__, name, _MISSING)
        paths = references.attribute_paths.get(name, [()])
        if all(_is_pure_numpy(value, path) for path in paths):
            continue
        origin = value.__name__ if type(value) is types.ModuleType else getattr(value, "__module__", None)
        if not (
            value is wrapper or origin in _PURE_MODULES or (value is _MISSING and name in _PURE_BUILTINS)
        ):
            return False
    defaults = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
    return _is_plain(defaults) and all(item.module_name in _PURE_MODULES for item in references.imports)


def is_mutable(value: object) -> bool:
    """An object that is hashed by its content counts as immutable."""
    cls: Any = type(value)
    if issubclass(cls, tuple | frozenset):
        return any(map(is_mutable, value))  # type: ignore[call-overload]
    is_constant = value is None or issubclass(cls, type | types.FunctionType | types.ModuleType)
    return cls.__hash__ in (None, object.__hash__) and not is_constant


def _reads_outer_data(wrapper: Any) -> bool:
    """Return whether the function has a closure, or a global that it did not import from another library."""
    function = wrapper.__wrapped__
    for name in analyze_code(function.__code__).global_names:
        if (value := dict.get(function.__globals__, name, wrapper)) is wrapper:
            continue
        if type(value) is types.ModuleType:
            origin = value.__name__
        else:
            is_imported = callable(value) and getattr(value, "__name__", None) == name
            origin = (is_imported and getattr(value, "__module__", None)) or "__main__"
        if is_user_module(origin) or get_package(origin) == get_package(function.__module__):
            return True
    return bool(function.__closure__)


def set_cache_entries(wrapper: Any, entries: Iterable[CacheEntry]) -> None:
    """Replace the entries of `wrapper`, by calling it with code that returns each result."""
    function, results = wrapper.__wrapped__, list[Any]()
    original_code, code = function.__code__, (lambda *arguments, **keywords: "results".pop()).__code__  # type: ignore[attr-defined]
    constants = tuple(results if constant == "results" else constant for constant in code.co_consts)
    function.__code__ = code.replace(co_consts=constants, co_freevars=original_code.co_freevars)
    try:
        wrapper.cache_clear()
        for arguments, keywords, result in entries:
            results[:] = [result]
            wrapper(*arguments, **dict(keywords))
    finally:
        function.__code__ = original_code


@functools.cache
def _find_cache_layout() -> tuple[int, int, object]:
    """Return the start and stride of a bounded cache's keys among its referents, and the keyword marker."""
    first, second = object(), object()
    probe = functools.lru_cache(2)(lambda value: value)
    probe(value=first), probe(value=second)
    referents = gc.get_referents(probe)
    start = referents.index(first) - 1
    return start, referents.index(second) - referents.index(first), referents[start][0]


def _parse_key(key: Any, is_typed: bool, keyword_marker: object) -> tuple[tuple[Any, ...], tuple[Any, ...]]:
    """A key is the arguments, the marker, alternating keywords and values, and if `is_typed` their types."""
    if type(key) is not tuple:
        return (key,), ()
    count = next((index for index, item in enumerate(key) if item is keyword_marker), None)
    if count is None:
        return key[: len(key) // (1 + is_typed)], ()
    keyword_count = (len(key) - 1 - count * (1 + is_typed)) // (2 + is_typed)
    pairs = key[count + 1 :][: 2 * keyword_count]
    return key[:count], tuple(zip(pairs[::2], pairs[1::2], strict=True))
