"""The mutable objects below a library's modules, and which of their changes are state."""

import contextlib
import operator
import sys
import types
from collections.abc import Callable
from typing import Any, NamedTuple

from recell.libraries.packages import is_audited
from recell.tracing.library_state import containers
from recell.tracing.library_state.containers import ATTRIBUTES_KEY, FIELDS, NAMESPACE, Accessor, Items
from recell.tracing.library_state.exemptions import (
    BOOKKEEPING_NAMES,
    is_cache,
    is_exempt_module,
    is_lazy_registry,
)
from recell.tracing.library_state.owners import find_defining_package, get_class_bases, is_unaudited_code

ATOM_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})

_MISSING = object()
# In Python 3.15, the first use of a `lazy import` replaces this proxy in the module's globals.
_LAZY_IMPORT_TYPE = getattr(types, "LazyImportType", None)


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


class Difference(NamedTuple):
    """`removed_keys` is None if the items may have moved, and all count as assigned."""

    removed_keys: list[Any] | None
    assigned_items: Items


def compute_difference(node: Node, old: Items, new: Items) -> Difference | None:
    """Return what turns the items `old` of `node` into `new`, or None if that changes no state."""
    removed_keys = [key for key in old if key not in new and node.accessor is not containers.WEAK_REGISTRY]
    assigned = {key: item for key, item in new.items() if not _is_same(old.get(key, _MISSING), item)}
    if node.accessor is NAMESPACE or (node.accessor is FIELDS and is_audited(node.package)):
        removed_keys = [key for key in removed_keys if _is_state(node, key, old[key], _MISSING)]
        assigned = {
            key: item for key, item in assigned.items() if _is_state(node, key, old.get(key, _MISSING), item)
        }
    if _is_lazy_registration(node, assigned):
        return None
    old_keys, new_keys = ([key for key in items if key is not ATTRIBUTES_KEY] for items in (old, new))
    is_reordered = node.accessor is containers.MAPPING and not all(
        map(_is_same, filter(new.__contains__, old_keys), new_keys)
    )
    if is_reordered or (node.accessor.is_positional and (removed_keys or assigned)):
        return Difference(None, {key: new[key] for key in new_keys})
    return Difference(removed_keys, assigned) if removed_keys or assigned else None


def list_path(node: Node) -> list[Node]:
    """Return the nodes from a module to `node`."""
    path = [node]
    while (parent := path[-1].parent) is not None:
        path.append(parent)
    return path[::-1]


def find_parameter_owner(node: Node, table_name: str) -> Node | None:
    """Return the node of the `param.Parameterized` whose `_param__private.<table_name>` is `node`."""
    private = node.parent
    is_table = private and _is_same(private.key, "_param__private") and _is_same(node.key, table_name)
    return private.parent if private and is_table else None


def is_literal(key: object) -> bool:
    """Return whether another process can recognize `key`."""
    return all(map(is_literal, key)) if type(key) is tuple else type(key) in ATOM_TYPES


def has_identical_items(old: Items, new: Items) -> bool:
    return (
        len(old) == len(new)
        and all(map(operator.is_, old.values(), new.values()))
        and all(map(_is_same, old, new))
    )


def _is_same(old: Any, new: Any) -> bool:
    if old is new:
        return True
    if (cls := type(old)) is not type(new):
        return cls is _LAZY_IMPORT_TYPE and _is_resolution(old, new)
    if cls is tuple:
        return len(old) == len(new) and all(map(_is_same, old, new))
    return repr(old) == repr(new) if cls in (float, complex) else cls in ATOM_TYPES and old == new


def _is_resolution(lazy_import: Any, value: object) -> bool:
    with contextlib.suppress(Exception):
        return lazy_import.resolve() is value
    return False


def _is_state(namespace: Node, name: str, old: object, new: object) -> bool:
    """Return whether rebinding the attribute `name` from `old` to `new` can change what a library does."""
    if name in BOOKKEEPING_NAMES or (old is _MISSING and issubclass(type(new), Placeholder)):
        return False
    if old is _MISSING and namespace.parent is None:
        is_lazy_import = "__getattr__" in namespace.items or type(namespace.value) is not types.ModuleType
        if sys.modules.get(f"{namespace.key}.{name}") is new or (
            is_lazy_import and find_defining_package(new) == namespace.package
        ):
            return False
    if not is_audited(namespace.package):
        return True
    if issubclass(type(new), types.ModuleType) or is_cache(namespace.value, name):
        return False
    if namespace.parent is None and is_exempt_module(namespace.key):
        return callable(new) and is_unaudited_code(new)
    return old is not _MISSING or is_unaudited_code(new) or not _is_lazy_attribute(namespace, name)


def _is_lazy_attribute(namespace: Node, name: str) -> bool:
    """Return whether a lazy module, `typing.Protocol` or a cached property adds the attribute `name`."""
    if namespace.parent is None:
        return name in namespace.items.get("__all__", ())
    bases = get_class_bases(type(namespace.value))
    cls = next((type(vars(base)[name]) for base in bases if name in vars(base)), object)
    # An attribute that shadows a descriptor other than a method is the value that the descriptor computed.
    is_computed = hasattr(cls, "__get__") and not issubclass(cls, Callable | classmethod)  # type: ignore[arg-type]
    return name == "__init__" or is_computed


def _is_lazy_registration(node: Node, assigned_items: Items) -> bool:
    """Return whether `node` is a registry to which only audited packages added `assigned_items`."""
    if assigned_items and (owner := find_parameter_owner(node, "params")):
        return all(is_lazy_registry(owner.value, name) for name in assigned_items)
    return (
        node.parent is not None
        and is_lazy_registry(node.parent.value, node.key)
        and not any(map(is_unaudited_code, assigned_items.values()))
    )
