"""The graph of mutable objects below a library's modules, and which of their changes are state."""

# ruff: noqa: SIM905

import collections
import enum
import functools
import io
import itertools
import operator
import sys
import types
from typing import Any, NamedTuple

from recell.formats.module_names import get_package
from recell.tracing.library_state import containers
from recell.tracing.library_state.containers import ATTRIBUTES_KEY, NAMESPACE, Accessor, Items
from recell.tracing.library_state.packages import IGNORED_DATA, PRIVATE_SETTINGS, is_audited
from recell.tracing.library_state.unit_registries import UNIT_REGISTRY

ATOM_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})

_IMMUTABLE_TYPE_FLAG = 1 << 8
# A larger container of an audited package is a table, such as a colormap, whose rows are constant.
_MAX_SEARCHED_ITEM_COUNT = 32
_MAX_COPIED_ARRAY_SIZE = 2**18
_MISSING = object()
# The interpreter and common libraries add these to modules and classes as they are used.
_BOOKKEEPING_NAMES = frozenset(
    {"__all__", "__annotations__", "__builtins__", "__loader__", "__path__", "__slotnames__", "__spec__"}
    | {"__dataclass_fields__", "__pyx_capi__", "__test__", "__warningregistry__", "open_dataset_parameters"}
)
_DEFINITION_TYPES = (type, types.FunctionType, types.BuiltinFunctionType, classmethod, staticmethod, property)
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
    "random.SystemRandom": containers.FIELDS,
    "_contextvars.ContextVar": containers.CONTEXT_VARIABLE,
    "_thread._local": containers.THREAD_LOCAL,
    "functools._lru_cache_wrapper": containers.CACHED_SINGLETON,
    "weakref.WeakValueDictionary": containers.WEAK_REGISTRY,
    "pint.ApplicationRegistry": UNIT_REGISTRY,
    "pint.GenericPlainRegistry": UNIT_REGISTRY,
    "itertools.count": containers.COUNTER,
    "logging.Logger": containers.LOGGER,
}
_PLAIN_ACCESSORS: dict[type, Accessor] = {
    dict: containers.MAPPING,
    list: containers.SEQUENCE,
    set: containers.SEQUENCE,
}
_SETTING_NAMES = {
    module_name: [location.partition(":")[2] for location in locations]
    for module_name, locations in itertools.groupby(
        sorted(PRIVATE_SETTINGS), lambda item: item.partition(":")[0]
    )
}

_get_class_module = vars(type)["__module__"].__get__
_get_class_bases = vars(type)["__mro__"].__get__
_is_metaclass = vars(type)["__subclasscheck__"].__get__(type)


class Placeholder:
    """The base of attributes that recell itself adds to a library, which are no state."""


class Node:
    """A mutable `value` of `package`, with the `items` that it had at the last commit.

    `parent` had it under `key` after the commit `epoch`. A module has no parent, and its name as `key`.
    """

    __slots__ = ("accessor", "epoch", "items", "key", "package", "parent", "value")

    def __init__(
        self, value: Any, accessor: Accessor, package: str, parent: "Node | None", key: Any, epoch: bytes
    ) -> None:
        self.value, self.accessor, self.package = value, accessor, package
        self.parent, self.key, self.epoch = parent, key, epoch
        self.items = accessor.read(value)

    def format_location(self, key: object) -> str:
        """Return `module:name` or `module:Class.name` for an attribute of this namespace."""
        return f"{self.parent.format_location(self.key)}.{key}" if self.parent else f"{self.key}:{key}"


class Difference(NamedTuple):
    """`removed_keys` is None if all items are removed."""

    removed_keys: list[Any] | None
    assigned_items: Items

    def apply_to(self, node: Node) -> None:
        if node.accessor.write is not None:
            keys = list(node.accessor.read(node.value)) if self.removed_keys is None else self.removed_keys
            node.accessor.write(node.value, keys, self.assigned_items)


def compute_difference(node: Node, old: Items, new: Items) -> Difference | None:
    """Return what turns the items `old` of `node` into `new`, or None if that changes no state."""
    removed_keys = [key for key in old if key not in new and node.accessor is not containers.WEAK_REGISTRY]
    assigned = {key: item for key, item in new.items() if not _is_same(old.get(key, _MISSING), item)}
    if node.accessor is NAMESPACE:
        removed_keys = [key for key in removed_keys if _is_state(node, key, old[key], _MISSING)]
        assigned = {
            key: item for key, item in assigned.items() if _is_state(node, key, old.get(key, _MISSING), item)
        }
    old_keys, new_keys = ([key for key in items if key is not ATTRIBUTES_KEY] for items in (old, new))
    is_reordered = node.accessor is containers.MAPPING and not all(
        map(_is_same, filter(new.__contains__, old_keys), new_keys)
    )
    if is_reordered or (node.accessor.is_positional and (removed_keys or assigned)):
        return Difference(None, {key: new[key] for key in new_keys})
    return Difference(removed_keys, assigned) if removed_keys or assigned else None


def has_identical_items(old: Items, new: Items) -> bool:
    return (
        len(old) == len(new)
        and all(map(operator.is_, old.values(), new.values()))
        and all(map(_is_same, old, new))
    )


def list_audited_children(parent: Node) -> list[tuple[Any, Accessor]]:
    """Return the keys of the classes, settings and public containers in `parent`, with their accessors.

    The containers of inner modules, such as `a.b.c`, are caches whatever their names.
    """
    cls: Any
    items = parent.items
    if parent.accessor is not NAMESPACE:
        if len(items) > _MAX_SEARCHED_ITEM_COUNT:
            return []
        return [
            (key, _PLAIN_ACCESSORS[cls])
            for key in items
            if (cls := type(items[key])) in _PLAIN_ACCESSORS and key is not ATTRIBUTES_KEY
        ]
    children = []
    if (parent.parent or parent).key.count(".") < 2:
        children += [
            (key, _PLAIN_ACCESSORS[type(items[key])])
            for key in itertools.compress(
                items, map(_PLAIN_ACCESSORS.__contains__, map(type, items.values()))
            )
            if not _is_private(key)
        ]
    if parent.parent is None:
        children += [
            (key, NAMESPACE)
            for key in itertools.compress(items, map(_is_metaclass, map(type, items.values())))
            if _is_own_class(items[key], parent.package)
        ]
        children += [
            (key, containers.MAPPING if issubclass(cls, dict) else _find_accessor(cls) or containers.FIELDS)
            for key in _SETTING_NAMES.get(parent.key, ())
            if not ((cls := type(items.get(key))) in ATOM_TYPES or issubclass(cls, _DEFINITION_TYPES))
        ]
    return children


def select_accessor(parent: Node, key: Any, value: Any) -> Accessor | None:
    """Return how to watch the item `key` of an unaudited `parent`, or None if `value` holds no state."""
    cls: Any = type(value)
    if issubclass(cls, type):
        return NAMESPACE if _is_own_class(value, parent.package) else None
    if parent.accessor is NAMESPACE and key in _BOOKKEEPING_NAMES:
        return None
    if cls is types.FunctionType:
        is_held = "<" in value.__qualname__ or find_defining_package(value) in (parent.package, "__main__")
        return containers.FIELDS if is_held else None
    if cls is types.BuiltinMethodType:
        return containers.FIELDS if type(value.__self__) in (dict, list, set, collections.deque) else None
    if (cls is tuple and ATOM_TYPES.issuperset(map(type, value))) or (
        issubclass(cls, dict) and dict.__contains__(value, "__builtins__")
    ):
        return None
    if cls.__name__ == "ndarray" and value.nbytes <= _MAX_COPIED_ARRAY_SIZE and not value.dtype.hasobject:
        return containers.ARRAY
    return _find_accessor(cls)


def has_unreadable_state(value: Any) -> bool:
    """Return whether `value`, which has no accessor, is an iterator or a connection that use can change."""
    cls = type(value)
    if cls is types.GeneratorType:
        return value.gi_frame is not None
    if cls is io.TextIOWrapper or cls is io.BufferedReader:
        return value is not sys.__stdin__ and not value.closed and value.readable()
    package = _get_class_package(cls)
    return package in ("sqlite3", "mmap") or (
        package in ("builtins", "itertools") and "__next__" in vars(cls)
    )


def find_defining_package(value: Any) -> str:
    """Return the package of a module, class or function, or else of the class of `value`."""
    cls = type(value)
    if cls is types.FunctionType or cls is types.BuiltinFunctionType:
        return get_package(value.__module__ or "builtins")
    if issubclass(cls, types.ModuleType):
        return get_package(containers.get_attribute_dict(value).get("__name__"))
    return _get_class_package(value if issubclass(cls, type) else cls)


def find_singleton_name(value: object) -> str | None:
    """Return the name of `value` in the module of its class, if it is an instance of an audited class."""
    module_name = type(value).__module__
    if (
        module_name in sys.modules
        and is_audited(package := get_package(module_name))
        and package not in ("builtins", "__main__")
    ):
        attributes = vars(sys.modules[module_name]).copy()
        return next(
            itertools.compress(attributes, map(operator.is_, attributes.values(), itertools.repeat(value))),
            None,
        )
    return None


def _is_own_class(cls: type, package: str) -> bool:
    return (
        not cls.__flags__ & _IMMUTABLE_TYPE_FLAG
        and _get_class_package(cls) == package
        and enum.Flag not in _get_class_bases(cls)  # It caches combinations.
    )


def _get_class_package(cls: type) -> str:
    try:
        module_name = _get_class_module(cls)
    except AttributeError:
        return "builtins"
    return get_package(module_name) if type(module_name) is str else "builtins"


@functools.cache
def _find_accessor(cls: type) -> Accessor | None:
    package = _get_class_package(cls)
    if issubclass(cls, enum.Flag | types.ModuleType | BaseException):
        return None
    is_searched = package == "__main__" or not is_audited(package)
    if is_searched or package in ("builtins", "collections"):
        if issubclass(cls, dict):
            return containers.MAPPING
        if issubclass(cls, list | tuple | set | collections.deque):
            return containers.SEQUENCE
    for base in cls.__mro__:
        if accessor := _AUDITED_ACCESSORS.get(f"{_get_class_package(base)}.{base.__name__}"):
            return accessor
    return containers.FIELDS if is_searched else _AUDITED_ACCESSORS.get(package)


def _is_same(old: Any, new: Any) -> bool:
    if old is new:
        return True
    if (cls := type(old)) is not type(new):
        return False
    if cls is tuple:
        return len(old) == len(new) and all(map(_is_same, old, new))
    return repr(old) == repr(new) if cls in (float, complex) else cls in ATOM_TYPES and old == new


def _is_private(name: object) -> bool:
    return str(name).startswith("_") or "cache" in str(name).lower()


def _is_state(namespace: Node, name: str, old: object, new: object) -> bool:
    """Return whether rebinding the attribute `name` from `old` to `new` can change what a library does."""
    if name in _BOOKKEEPING_NAMES or (old is _MISSING and issubclass(type(new), Placeholder)):
        return False
    if old is _MISSING and namespace.parent is None:
        is_lazy_import = "__getattr__" in namespace.items or type(namespace.value) is not types.ModuleType
        if sys.modules.get(f"{namespace.key}.{name}") is new or (
            is_lazy_import and find_defining_package(new) == namespace.package
        ):
            return False
    if not is_audited(namespace.package):
        return True
    location = namespace.format_location(name)
    if location in IGNORED_DATA or f"{namespace.package}:*.{name}" in IGNORED_DATA:
        return False
    is_public = not (_is_private(name) or (namespace.parent and _is_private(namespace.key)))
    return (
        (is_public and not issubclass(type(new), types.ModuleType))
        or location in PRIVATE_SETTINGS
        or _is_foreign_code(new, namespace.package)
    )


def _is_foreign_code(value: Any, package: str) -> bool:
    """Return whether `value` is a definition that a package other than `package` put there."""
    if not issubclass(type(value), _DEFINITION_TYPES):
        return False
    function = getattr(value, "__func__", None) or getattr(value, "fget", None) or value
    is_function = type(function) is types.FunctionType
    owner = get_package(dict.get(function.__globals__, "__name__")) if is_function else None
    owner = owner or find_defining_package(function)
    return owner == "__main__" or (owner != package and not is_audited(owner))
