"""The mutable objects that both a library and a notebook variable hold.

A copy of such an object would be cut off from the library. One that the library has had since its import, as
after `from library import CONFIG`, is saved with its path from the module, and loads as the library's own.
Any other exists only because some cell ran, so it is not saved, and its lineage is replayed instead.
"""

import contextlib
import importlib
import itertools
import os
import types
from collections.abc import Iterable, Iterator, Mapping, Set
from typing import Any

from recell.fingerprint.accessors import ACCESSOR_OWNERS
from recell.fingerprint.library_objects import Address
from recell.fingerprint.task_patches import Setting
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.libraries.generators import NUMBA_GENERATORS
from recell.libraries.packages import is_audited
from recell.notebook.libraries.accessors import list_registered_accessors
from recell.tracing.library_state.assignments import Assignments
from recell.tracing.library_state.containers import NAMESPACE, Items
from recell.tracing.library_state.nodes import Node, is_literal, list_path
from recell.tracing.library_state.owners import find_singleton_name
from recell.tracing.library_state.plugins import record_plugins
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.watch import IMPORT_EPOCH, INITIAL_EPOCH, LibraryWatch

SAVED_BY_NAME = (type, types.ModuleType, types.FunctionType, tuple)


class LibraryObjects:
    """The serializer's ObjectDirectory. All changes that `watch` finds are committed through it."""

    def __init__(self, watch: LibraryWatch) -> None:
        self.watch = watch
        self.assignments = Assignments(watch)
        # The items that each node had before a cell first changed it.
        self._imported_items: dict[Node, Items] = {}
        self._changed_packages: set[str] = set()
        self._is_enabled = True

    def commit_changes(self, changes: list[Change], epoch: bytes) -> None:
        self.watch.commit_changes(changes, epoch)
        for change in itertools.filterfalse(list_registered_accessors, changes):
            values = change.difference.assigned_items.values()
            record_plugins(change.node.package, values, are_attributes=change.node.accessor is NAMESPACE)
        for change in changes if epoch != IMPORT_EPOCH else ():
            self._imported_items.setdefault(change.node, change.old_items)
            self.assignments.record_changes([change])
            if _is_missing_in_tasks(change):
                self._changed_packages.add(change.node.package)

    def find_changed_packages(self, packages: Set[str]) -> set[str]:
        uncommitted = filter(_is_missing_in_tasks, self.watch.find_changes(packages))
        return self._changed_packages.union(change.node.package for change in uncommitted) & packages

    def list_settings(self, packages: Set[str], dependencies: Set[str]) -> list[Setting]:
        return self.assignments.list_settings(packages, dependencies)

    def list_texts(self, node: Node) -> list[str]:
        """Return the strings among the values of `node`, and among the keys that it got after its import."""
        is_imported = node.epoch in (INITIAL_EPOCH, IMPORT_EPOCH)
        old_items = self._imported_items.get(node, node.items) if is_imported else {}
        values = [*node.items.values(), *node.items.keys() - old_items.keys()]
        return [os.fsdecode(item) for item in values if isinstance(item, str | bytes)]

    def find_holding_packages(self, objects: Mapping[int, object]) -> set[str]:
        return {node.package for _, node in self._iterate_held_objects(objects)}

    @contextlib.contextmanager
    def serialize_by_content(self) -> Iterator[None]:
        """Give no addresses meanwhile."""
        self._is_enabled = False
        try:
            yield
        finally:
            self._is_enabled = True

    def find_addresses(self, objects: Mapping[int, object], root_ids: frozenset[int]) -> dict[int, Address]:
        """Objects of audited packages count only as the whole value of a variable. Many are constants."""
        if not self._is_enabled:
            return {}
        for node in self.watch.registry_nodes:
            if self.watch.is_opaque(node.package) and not objects.keys().isdisjoint(
                map(id, node.value.values())
            ):
                raise SerializationError(f"{node.package} has registered one of its objects")
        addresses: dict[int, Address] = {
            key: (type(objects[key]).__module__, name)
            for key in root_ids & objects.keys()
            if (name := find_singleton_name(objects[key]))
        }
        for key, node in self._iterate_held_objects(objects):
            if key not in addresses and (key in root_ids or not is_audited(node.package)):
                if (address := self._create_address(node)) is None:
                    raise SerializationError(f"{node.package} holds one of its objects")
                addresses[key] = address
        return addresses

    def list_addresses(self, node: Node) -> list[Address]:
        """Return the addresses with which a variable that holds the object of `node` may be saved."""
        if name := find_singleton_name(node.value):
            return [(type(node.value).__module__, name)]
        return list(filter(None, [self._create_address(node)]))

    def resolve_address(self, address: Address) -> Any:
        module_name, path = address
        module = importlib.import_module(module_name)
        if isinstance(path, str):
            return getattr(module, path)
        if id(module) not in self.watch.nodes:
            self.watch.add_packages([get_package(module_name)])
        node = self.watch.nodes[id(module)]
        for *_, key, type_name in path:
            items = self._imported_items.get(node, {})
            node = self.watch.nodes[id(items[key] if key in items else node.items[key])]
            if type(node.value).__name__ != type_name:
                raise LookupError(f"The item {key!r} below the module {module_name} is no {type_name}")
        return node.value

    def _iterate_held_objects(self, objects: Mapping[int, object]) -> Iterable[tuple[int, Node]]:
        for nodes in (self.watch.array_nodes, self.watch.nodes):
            for key in objects.keys() & nodes.keys():
                if not issubclass(type(nodes[key].value), SAVED_BY_NAME):
                    yield key, nodes[key]

    def _create_address(self, node: Node) -> Address | None:
        root, *path = list_path(node)
        if not all(item.epoch in (INITIAL_EPOCH, IMPORT_EPOCH) and is_literal(item.key) for item in path):
            return None
        if any(isinstance(item.value, set) for item in path[:-1]):  # Its keys are ids.
            return None
        address = root.key, tuple((item.key, type(item.value).__name__) for item in path)
        try:
            return address if self.resolve_address(address) is node.value else None
        except LookupError:
            return None


def _is_missing_in_tasks(change: Change) -> bool:
    """Tasks get accessors, methods and colormaps through task_patches.py, and have their own generators."""
    node = change.node
    if issubclass(type(node.value), type) and node.value.__name__ in ACCESSOR_OWNERS.get(node.package, ()):
        return not all(hasattr(type(item), "__get__") for item in change.difference.assigned_items.values())
    return node.key not in ("_cmaps", NUMBA_GENERATORS)
