"""Which objects below the modules of an audited package are watched.

These are its classes, instances, containers and arrays, except the known caches. Unlike in other packages,
functions and descriptors are not searched: the audit lists what they hold.
"""

import enum
import functools
import sys
import types
from collections.abc import Iterator, Mapping
from itertools import chain, compress, repeat
from typing import Any

from recell.fingerprint.addresses import iterate_ids
from recell.fingerprint.classes import IMMUTABLE_TYPE_FLAG
from recell.fingerprint.function_caches import CACHED_FUNCTION_TYPE
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES, is_audited
from recell.tracing.library_state import containers
from recell.tracing.library_state.containers import ATTRIBUTES_KEY, FIELDS, NAMESPACE, Accessor
from recell.tracing.library_state.exemptions import is_cache, is_exempt_class, is_exempt_module
from recell.tracing.library_state.nodes import Node, find_parameter_owner
from recell.tracing.library_state.owners import get_class_bases, get_class_module, get_class_package
from recell.tracing.library_state.selection import find_accessor, find_container_accessor

# By id, the package and the object of each table or cache, whose content is not watched.
Parts = dict[int, tuple[str, Any]]

# A larger container is a table, such as a colormap, whose rows are constant.
_MAX_SEARCHED_ITEM_COUNT = 32
# An audited package uses these for caches, counters and constants.
_UNAUDITED_ONLY_ACCESSORS = (containers.COUNTER, containers.DIGEST, containers.WEAK_REGISTRY)


class _AccessorsByType(dict[type, Accessor | None]):
    """The accessor for each type of value that an audited package holds. A hit runs no Python code."""

    def __missing__(self, cls: type) -> Accessor | None:
        return self.setdefault(cls, _find_audited_accessor(cls))


_get_accessor = _AccessorsByType().__getitem__


def iterate_audited_children(
    parents: list[Node], known_objects: Mapping[int, Node], parts: dict[str, Parts], caches: Parts
) -> Iterator[tuple[int, Any, Accessor, Node, Any]]:
    """Yield the id, value, accessor, parent and key of the items of `parents` to watch.

    All of `parents` are of one package, and either all or none are modules. They have tens of thousands of
    items, so Python code runs only for the distinct candidates that are not in `known_objects`.
    Tables and caches are added to `parts` by attribute name, and caches with entries also to `caches`.
    """
    parents = list(filter(_is_searched, parents))
    dictionaries = [parent.items for parent in parents]
    values = list(chain.from_iterable(map(dict.values, dictionaries)))
    accessors: list[Any] = list(map(_get_accessor, map(type, values)))
    candidates = list(compress(values, accessors))
    items = zip(
        iterate_ids(candidates),
        candidates,
        filter(None, accessors),
        compress(chain.from_iterable(map(repeat, parents, map(len, dictionaries))), accessors),
        compress(chain.from_iterable(dictionaries), accessors),
        strict=True,
    )
    for item in items:
        if item[0] not in known_objects and _is_watched(item[1], item[3], item[4]):
            yield item
        if item[2] is not NAMESPACE and type(item[4]) is str:
            node = known_objects.get(item[0])
            if is_table(node) if node else type(item[1]) is not tuple and not item[4].endswith("__"):
                parts.setdefault(item[4], {})[item[0]] = part = item[3].package, item[1]
                if not node and (item[2] is containers.MAPPING or item[2] is containers.FUNCTION_CACHE):
                    caches[item[0]] = part


def is_table(node: Node) -> bool:
    """Return whether `node` is a container that is too large for its rows to be watched."""
    return node.accessor is not NAMESPACE and len(node.items) > _MAX_SEARCHED_ITEM_COUNT


def _is_searched(node: Node) -> bool:
    if node.accessor is not NAMESPACE:
        return node.parent is not None and not is_table(node)
    return node.parent is not None or _find_watching_package(node.key) is not None


def _is_watched(value: Any, parent: Node, key: Any) -> bool:
    if issubclass(cls := type(value), type):
        is_constant = value.__flags__ & IMMUTABLE_TYPE_FLAG or issubclass(cls, enum.EnumType)
        return not is_constant and _find_watching_package(get_class_module(value)) == parent.package
    has_attributes = parent.accessor is NAMESPACE or parent.accessor is FIELDS
    return not (
        (has_attributes and str(key).endswith("__"))
        or key is ATTRIBUTES_KEY
        or cls is CACHED_FUNCTION_TYPE
        or (cls is tuple and not any(map(_get_accessor, map(type, value))))
        or (cls is dict and "__builtins__" in value)
        or (has_attributes and is_cache(parent.value, key))
        or ((owner := find_parameter_owner(parent, "values")) and is_cache(owner.value, key))
    )


@functools.cache
def _find_watching_package(module_name: str) -> str | None:
    return None if is_exempt_module(module_name) else get_package(module_name)


def _find_audited_accessor(cls: Any) -> Accessor | None:
    if issubclass(cls, type):
        return NAMESPACE
    if cls is getattr(sys.modules.get("numpy"), "ndarray", None):
        return containers.ARRAY
    if cls is CACHED_FUNCTION_TYPE:
        return containers.FUNCTION_CACHE
    is_descriptor = cls is types.MethodType or any("__get__" in vars(base) for base in get_class_bases(cls))
    if (
        is_descriptor
        or issubclass(cls, enum.Enum | types.ModuleType | functools.partial)
        or is_exempt_class(cls)
    ):
        return None
    accessor, package = find_accessor(cls), get_class_package(cls)
    if accessor is None and not (cls.__flags__ & IMMUTABLE_TYPE_FLAG or package in ENGINE_PACKAGES):
        accessor = find_container_accessor(cls) or containers.FIELDS
    elif not is_audited(package):  # Its caches are unknown.
        return None
    if accessor is containers.FIELDS:
        names = containers.list_field_names(cls)
        return NAMESPACE if "__dict__" in names else accessor if names else None
    return None if accessor in _UNAUDITED_ONLY_ACCESSORS else accessor
