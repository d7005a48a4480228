"""Which objects below the modules of an unaudited package are watched, and through which accessor."""

# ruff: noqa: SIM905

import builtins
import collections
import enum
import functools
import io
import sys
import types
from typing import Any

from recell.fingerprint.classes import IMMUTABLE_TYPE_FLAG
from recell.fingerprint.instance_state import find_native_base
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.hooks.foreign_functions import is_foreign_object
from recell.tracing.library_state import containers
from recell.tracing.library_state.containers import NAMESPACE, Accessor
from recell.tracing.library_state.exemptions import BOOKKEEPING_NAMES
from recell.tracing.library_state.nodes import ATOM_TYPES, Node
from recell.tracing.library_state.owners import find_defining_package, get_class_bases, get_class_package
from recell.tracing.library_state.unit_registries import UNIT_REGISTRY

_MAX_COPIED_ARRAY_SIZE = 2**18
# How to access the instances of audited classes that hold data, by module or by class.
_AUDITED_ACCESSORS = {
    **dict.fromkeys(
        """
        argparse.Namespace builtins.cell builtins.classmethod builtins.method builtins.property
        builtins.staticmethod collections configparser donfig functools.partial queue types.SimpleNamespace
        xarray.DataArray xarray.Dataset xarray.Variable
        """.split(),
        containers.FIELDS,
    ),
    **dict.fromkeys(
        """
        _io.BytesIO _io.StringIO array.array builtins.bytearray builtins.list_iterator builtins.range_iterator
        numpy.ndarray pandas.DataFrame pandas.Series
        """.split(),
        containers.DIGEST,
    ),
    **dict.fromkeys(("numpy.Generator", "numpy.RandomState", "random.Random"), containers.GENERATOR),
    **dict.fromkeys(("builtins.tuple_iterator", "itertools.chain", "itertools.repeat"), containers.ITERATOR),
    "random.SystemRandom": containers.FIELDS,
    "_contextvars.ContextVar": containers.CONTEXT_VARIABLE,
    "_thread._local": containers.THREAD_LOCAL,
    "functools._lru_cache_wrapper": containers.FUNCTION_CACHE,
    "weakref.WeakValueDictionary": containers.WEAK_REGISTRY,
    "pint.ApplicationRegistry": UNIT_REGISTRY,
    "pint.GenericPlainRegistry": UNIT_REGISTRY,
    "pint.LazyRegistry": UNIT_REGISTRY,
    "itertools.count": containers.COUNTER,
    "logging.Logger": containers.LOGGER,
}


def select_accessor(parent: Node, key: Any, value: Any) -> Accessor | None:
    """Return how to watch the item `key` of an unaudited `parent`, or None if `value` holds no state."""
    cls: Any = type(value)
    if issubclass(cls, type):
        return NAMESPACE if _is_own_class(value, parent.package) else None
    if parent.accessor is NAMESPACE and key in BOOKKEEPING_NAMES:
        return None
    if cls is types.FunctionType:
        is_held = "<" in value.__qualname__ or find_defining_package(value) in (parent.package, "__main__")
        return containers.FIELDS if is_held else None
    if cls is types.BuiltinMethodType:
        return containers.FIELDS if type(value.__self__) in (dict, list, set, collections.deque) else None
    if (cls is tuple and ATOM_TYPES.issuperset(map(type, value))) or (
        issubclass(cls, dict) and (dict.__contains__(value, "__builtins__") or value is vars(builtins))
    ):
        return None
    if cls.__name__ == "ndarray" and value.nbytes <= _MAX_COPIED_ARRAY_SIZE and not value.dtype.hasobject:
        return containers.ARRAY
    return find_accessor(cls) or (containers.DIGEST if _has_picklable_native_fields(cls) else None)


def has_unreadable_state(value: Any, holding_package: str) -> bool:
    """Return whether `value`, which has no accessor, is a live iterator, a connection or native code.

    A package can load its native code without leaving an extension module in `sys.modules`.
    """
    cls = type(value)
    if cls is types.BuiltinFunctionType:
        is_method = "." in value.__qualname__
        return not is_method and get_package(value.__module__ or holding_package) == holding_package
    if cls is types.GeneratorType:
        return value.gi_frame is not None
    if cls in (io.TextIOWrapper, io.BufferedReader, io.BufferedRandom, io.FileIO):
        is_standard_input = value in (sys.__stdin__, getattr(sys.__stdin__, "buffer", None))
        return not is_standard_input and not value.closed and value.readable()
    package = get_class_package(cls)
    is_iterator = package in ("builtins", "itertools") and "__next__" in vars(cls)
    return is_iterator or package in ("sqlite3", "mmap") or is_foreign_object(value)


@functools.cache
def _has_picklable_native_fields(cls: Any) -> bool:
    """Return whether `cls` is a mutable extension type that pickles its fields, as `decimal.Context` does."""
    attributes = vars(cls)
    return bool(
        cls.__flags__ & IMMUTABLE_TYPE_FLAG
        and cls.__hash__ in (None, object.__hash__)
        and not attributes.keys().isdisjoint(("__reduce__", "__getstate__"))
        and attributes.keys().isdisjoint(("__call__", "__get__", "__next__"))
        and find_native_base(cls) is cls
        and not issubclass(cls, BaseException)
    )


def _is_own_class(cls: type, package: str) -> bool:
    return (
        not cls.__flags__ & IMMUTABLE_TYPE_FLAG
        and get_class_package(cls) == package
        and enum.Flag not in get_class_bases(cls)  # It caches combinations.
    )


def find_container_accessor(cls: type) -> Accessor | None:
    if issubclass(cls, dict):
        return containers.MAPPING
    return containers.SEQUENCE if issubclass(cls, list | tuple | set | collections.deque) else None


@functools.cache
def find_accessor(cls: type) -> Accessor | None:
    package = get_class_package(cls)
    if issubclass(cls, enum.Flag | types.ModuleType | BaseException):
        return None
    is_searched = package == "__main__" or not is_audited(package)
    if (is_searched or package in ("builtins", "collections")) and (accessor := find_container_accessor(cls)):
        return accessor
    for base in cls.__mro__:
        if accessor := _AUDITED_ACCESSORS.get(f"{get_class_package(base)}.{base.__name__}"):
            return accessor
    return containers.FIELDS if is_searched else _AUDITED_ACCESSORS.get(package)
