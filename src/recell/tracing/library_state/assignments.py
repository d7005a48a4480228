"""Selects the changes to a client's libraries that its tasks adopt."""

import datetime
import enum
import itertools
import numbers
import sys
import types
from collections.abc import Iterable, Set
from pathlib import PurePath
from typing import Any

from recell.fingerprint.accessors import ACCESSOR_OWNERS
from recell.fingerprint.modules import find_attribute, is_user_module
from recell.fingerprint.task_patches import (
    ALL_ITEMS,
    Absent,
    Setting,
    Unsendable,
    Withheld,
    required_settings,
)
from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES, is_audited
from recell.tracing.library_state.assigned_caches import list_assigned_caches, list_mutated_containers
from recell.tracing.library_state.audited_selection import is_table
from recell.tracing.library_state.containers import (
    ARRAY,
    ATTRIBUTES_KEY,
    FIELDS,
    FUNCTION_CACHE,
    MAPPING,
    NAMESPACE,
    SEQUENCE,
    Accessor,
    Items,
)
from recell.tracing.library_state.named_changes import (
    is_assigned_by_user,
    is_filled_by_procedure,
    list_attribute_names,
)
from recell.tracing.library_state.nodes import Node, compute_difference, is_literal, list_path
from recell.tracing.library_state.owners import get_class_module
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.watch import IMPORT_EPOCH, INITIAL_EPOCH, LibraryWatch

# These describe a process and its diagnostics, so a task keeps its own.
_PROCESS_PACKAGES = frozenset({"builtins", "logging", "sys", "warnings"})
_VALUE_TYPES = (PurePath, datetime.date, datetime.time, datetime.timedelta, enum.Enum, numbers.Number)


class Assignments:
    """The attributes and dictionary entries that were assigned in the libraries of `watch`."""

    def __init__(self, watch: LibraryWatch) -> None:
        self._watch = watch
        # By node and key, the value before the first assignment, or Absent.
        self._old_values: dict[Node, Items] = {}

    def record_changes(self, changes: Iterable[Change]) -> None:
        for change in changes:
            self._old_values[change.node] = self._merge_old_values(change)

    def record_earlier_assignment(self, node: Node, name: str) -> None:
        """Count the attribute `name` of `node` as assigned, although its original value is unknown."""
        self._old_values.setdefault(node, {})[name] = Absent

    def list_settings(self, packages: Set[str], dependencies: Set[str]) -> list[Setting]:
        """Only `packages` are compared again, so an uncommitted change counts in them alone."""
        pending = {
            change.node: self._merge_old_values(change) for change in self._watch.find_changes(packages)
        }
        settings = [
            setting
            for node, old_values in (self._old_values | pending).items()
            if node.package in packages or node.package in dependencies
            for setting in _list_node_settings(list_path(node), old_values)
        ]
        settings += list_assigned_caches((packages | dependencies) - _PROCESS_PACKAGES)
        list_owners = {
            name for name, keys, value, _ in settings if keys[-1] is ALL_ITEMS and type(value) is list
        }
        for module_name in sorted(list_owners):
            settings += self._list_flagged_changes(module_name, self._old_values | pending, settings)
        sent_keys = {setting[:2] for setting in settings}
        rows = self._list_table_rows((packages | dependencies) - _PROCESS_PACKAGES)
        settings += [setting for setting in rows if setting[:2] not in sent_keys]
        # The entries of one dictionary keep their order.
        return sorted(settings, key=lambda setting: (setting[0], repr(setting[1][:-1])))

    def _list_table_rows(self, packages: Set[str]) -> list[Setting]:
        """Return the mutable rows of the tables that user code stores in. The watch skips those."""
        containers = list_mutated_containers(self._watch.parts.keys())
        settings: list[Setting] = []
        for node in filter(None, map(self._watch.nodes.get, set(map(id, containers)))):
            if not (node.package in packages and is_audited(node.package) and is_table(node)):
                continue
            if not _is_shared_with_tasks(path := list_path(node), (NAMESPACE, FIELDS)):
                continue
            items = node.value.items() if type(node.value) is dict else [(ALL_ITEMS, node.value)]
            settings += [
                (path[0].key, (*(item.key for item in path[1:]), key), row, None)
                for key, row in items
                if _is_assignable(node, key)
                and any(type(item) in (dict, list, set) for item in (row if key is ALL_ITEMS else [row]))
            ]
        return sorted(settings, key=lambda setting: repr(setting[:2]))

    def _list_flagged_changes(
        self, module_name: str, changes: dict[Node, Items], settings: list[Setting]
    ) -> list[Setting]:
        """Return what must join `settings`, which extend a list of `module_name`, if a flag changed there.

        Without the flag, a task would add the items again. With it, a task needs all that it may describe:
        the changes to its package and to those that it references. If one cannot be sent, it is Withheld.
        """
        package = get_package(module_name)
        packages = {package, *self._watch.find_referenced_packages(package)}
        sent_keys = {setting[:2] for setting in settings}
        others: list[Setting] = []
        is_complete = not self._watch.is_opaque(package)
        for node, old_values in changes.items():
            if node.package not in packages or node.accessor is FUNCTION_CACHE:
                continue
            path = list_path(node)
            if any(item.epoch not in (INITIAL_EPOCH, IMPORT_EPOCH) for item in path[1:]):
                continue  # It is a part of an assigned value.
            for key, value in _list_changed_items(node, old_values):
                keys = (*(item.key for item in path[1:]), key)
                is_shared = _is_shared_with_tasks(path, (NAMESPACE, FIELDS)) and _is_assignable(node, key)
                if not is_shared or node.package in sys.stdlib_module_names:
                    is_complete = False
                elif (path[0].key, keys) not in sent_keys:
                    others.append((path[0].key, keys, value, old_values.get(key)))
                    is_complete &= node.package == package and (value is Absent or _is_plain_data(value))
        flags = [
            (name, keys, Withheld, old_value)
            for name, keys, _, old_value in others
            if name == module_name and keys[-1] is not ALL_ITEMS and isinstance(old_value, int | None)
        ]
        return others if flags and is_complete else flags

    def _merge_old_values(self, change: Change) -> Items:
        if change.node.accessor is SEQUENCE:
            return self._old_values.get(change.node, change.old_items)
        keys = [*change.difference.assigned_items, *change.old_items.keys() - change.new_items.keys()]
        old_values = {key: change.old_items.get(key, Absent) for key in keys}
        return old_values | self._old_values.get(change.node, {})


def _list_node_settings(path: list[Node], old_values: Items) -> list[Setting]:
    module_name, keys = path[0].key, tuple(node.key for node in path[1:])
    is_plain = path[0].package not in sys.stdlib_module_names and _is_shared_with_tasks(path)
    values = dict(_list_assignments(path, old_values)) if is_plain else {}
    for key, value in _list_changed_items(path[-1], old_values) if _may_have_named_changes(path) else ():
        is_addressable = _is_assignable(path[-1], key) or (
            issubclass(type(key), type) and path[-1].accessor is MAPPING
        )
        if _is_installed_elsewhere(path[-1], key, value):
            continue
        if is_assigned_by_user(path, key):
            key, value = (key, value) if is_addressable else (ALL_ITEMS, Unsendable)
            values[key] = value
            required_settings[module_name, (*keys, key)] = list_attribute_names(path, key)[-1]
        elif (
            is_addressable
            and path[0].package not in sys.stdlib_module_names
            and is_filled_by_procedure(path)
            and (value is Absent or _is_plain_data(value) or is_user_module(_get_defining_module(value)))
        ):
            values[key] = value
    return [(module_name, (*keys, key), value, old_values.get(key)) for key, value in values.items()]


def _may_have_named_changes(path: list[Node]) -> bool:
    return (
        path[-1].accessor in (NAMESPACE, MAPPING, SEQUENCE, ARRAY)
        and path[0].package not in _PROCESS_PACKAGES
        and _is_shared_with_tasks(path, (NAMESPACE, FIELDS))
    )


def _is_installed_elsewhere(node: Node, key: object, value: object) -> bool:
    """Return whether `value` is one of recell's hooks, or something that `capture_accessors` sends."""
    if issubclass(type(node.value), type) and node.value.__name__ in ACCESSOR_OWNERS.get(node.package, ()):
        return hasattr(type(value), "__get__") or callable(value)
    module_name = _get_defining_module(value)  # ENGINE_PACKAGES include `__main__`.
    is_hook = (
        value is not Absent
        and get_package(module_name) in ENGINE_PACKAGES
        and not is_user_module(module_name)
    )
    return is_hook or key is ATTRIBUTES_KEY


def _list_assignments(path: list[Node], old_values: Items) -> list[tuple[Any, Any]]:
    """Return the keys and values that turn the `old_values` at the end of `path` into the present ones."""
    node = path[-1]
    if node.accessor is SEQUENCE and type(node.value) in (list, set):
        if any(_is_private(item.key) for item in path[1:]) or not _is_plain_data(node.value):
            return []
        is_changed = compute_difference(node, old_values, node.accessor.read(node.value))
        return [(ALL_ITEMS, node.value)] if is_changed else []
    if node.accessor is not NAMESPACE and not isinstance(node.value, dict):
        return []
    items = node.accessor.read(node.value)
    removed_items = dict.fromkeys(
        sorted(filter(is_literal, old_values.keys() - items.keys()), key=repr), Absent
    )
    assigned = {key: value for key, value in (removed_items | items).items() if key in old_values}
    keys = {key for key, value in assigned.items() if _is_setting(path, key, old_values[key], value)}
    # A wrapper may find the callable that it replaced under a private name.
    original_ids = {id(old_values[key]) for key in keys if callable(old_values[key])} - {id(Absent)}
    return [
        (key, value)
        for key, value in assigned.items()
        if key in keys or (id(value) in original_ids and type(key) is str and value is not old_values[key])
    ]


def _list_changed_items(node: Node, old_values: Items) -> list[tuple[Any, Any]]:
    items = node.accessor.read(node.value)
    if node.accessor is SEQUENCE:
        return [(ALL_ITEMS, node.value)] if compute_difference(node, old_values, items) else []
    values = dict.fromkeys(sorted(old_values.keys() - items.keys(), key=repr), Absent) | items
    return [(key, value) for key, value in values.items() if value is not old_values.get(key, value)]


def _is_assignable(node: Node, key: object) -> bool:
    if key is ALL_ITEMS:
        return type(node.value) in (list, set)
    has_keys = node.accessor is NAMESPACE or isinstance(node.value, dict)
    return has_keys and is_literal(key) and key != ATTRIBUTES_KEY


def _is_shared_with_tasks(path: list[Node], accessors: tuple[Accessor, ...] = (NAMESPACE,)) -> bool:
    """Return whether a task finds the end of `path` after importing an installed module."""
    return (
        not is_user_module(path[0].key)
        and all(node.accessor in accessors or isinstance(node.value, dict) for node in path[:-1])
        and all(node.epoch in (INITIAL_EPOCH, IMPORT_EPOCH) and is_literal(node.key) for node in path[1:])
        and all(node.key != ATTRIBUTES_KEY for node in path)
        and all(
            parent.accessor.read(parent.value).get(node.key) is node.value
            for parent, node in itertools.pairwise(path)
        )
    )


def _is_setting(path: list[Node], key: object, old_value: object, value: object) -> bool:
    """Return whether assigning `value` is meaningful without the other changes of its package.

    In an unaudited package, a private flag, counter, table or lazily set value may describe a cache.
    """
    if value is old_value or not is_literal(key) or key == ATTRIBUTES_KEY:
        return False
    package = path[0].package
    if is_literal(value) and old_value is not Absent:
        if is_literal(old_value) and repr(value) == repr(old_value):
            return False
        return is_audited(package) or not _is_private(key) or not isinstance(old_value, int | None)
    is_public = not any(map(_is_private, [key, *(node.key for node in path[1:])]))
    if value is Absent or not callable(value):
        return is_public and (value is Absent or _is_plain_data(value))
    owner = path[-1].value
    if issubclass(type(owner), type) and owner.__name__ in ACCESSOR_OWNERS.get(package, ()):
        return False  # `capture_accessors` sends these to the tasks that name them.
    module_name = _get_defining_module(value)
    if is_user_module(module_name):
        return True
    if get_package(module_name) in ENGINE_PACKAGES:
        return False
    if callable(old_value) and get_package(module_name) != package:
        return True
    return is_public and find_attribute(module_name, str(getattr(value, "__qualname__", ""))) is value


def _is_private(key: object) -> bool:
    return isinstance(key, str) and key.startswith("_")


def _is_plain_data(value: Any) -> bool:
    pending, visited_ids = [value], set[int]()
    while pending:
        if type(item := pending.pop()) not in (dict, frozenset, list, set, tuple):
            if not (is_literal(item) or issubclass(type(item), _VALUE_TYPES) or _is_array_value(item)):
                return False
        elif id(item) not in visited_ids:
            visited_ids.add(id(item))
            pending += [*item, *item.values()] if type(item) is dict else item
    return True


def _is_array_value(value: Any) -> bool:
    numpy = sys.modules.get("numpy")
    is_array = type(value) is getattr(numpy, "ndarray", None)
    return (is_array or issubclass(type(value), getattr(numpy, "generic", ()))) and not value.dtype.hasobject


def _get_defining_module(value: Any) -> str:
    """A wrapper has the `__module__` of the function that it wraps, but its own globals."""
    if type(value) is types.FunctionType:
        return str(dict.get(value.__globals__, "__name__"))
    if type(value) is types.BuiltinFunctionType:
        return str(value.__module__)
    return get_class_module(value if issubclass(type(value), type) else type(value))
