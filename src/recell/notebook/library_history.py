"""The committed changes to library state: undoing them, and naming objects in the same way in any process.

An epoch identifies the cell that made a change. An address leads from a module through the items that each
object had after some epoch, so it stays valid when the library later replaces an object on the path.
"""

import contextlib
import importlib
import types
from collections.abc import Container, Iterable, Mapping, Set
from typing import Any

from recell.fingerprint.accessors import ACCESSOR_OWNERS
from recell.fingerprint.library_objects import Address
from recell.formats.errors import SerializationError
from recell.formats.module_names import get_package
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.native_settings import NUMBA_GENERATORS
from recell.tracing.library_state.nodes import ATOM_TYPES, Node
from recell.tracing.library_state.owners import find_singleton_name
from recell.tracing.library_state.packages import is_audited
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.watch import IMPORT_EPOCH, LibraryWatch, revert_changes

_SAVED_BY_NAME = (type, types.ModuleType, types.FunctionType, tuple)


class LibraryHistory:
    def __init__(self, watch: LibraryWatch) -> None:
        self._watch = watch
        self._log: list[tuple[bytes, Change]] = []
        self._versions: dict[tuple[Node, bytes], Items] = {}

    def commit_changes(self, changes: list[Change], epoch: bytes) -> None:
        self._watch.commit_changes(changes, epoch)
        for change in changes:
            if change.node.epoch != IMPORT_EPOCH:
                self._versions.setdefault((change.node, change.node.epoch), change.old_items)
            if epoch != IMPORT_EPOCH:
                self._versions[change.node, epoch] = change.new_items
                self._log.append((epoch, change))

    def undo_epochs(self, kept_epochs: Container[bytes]) -> None:
        """Undo the changes of all cells except those of `kept_epochs`."""
        if undone := [change for epoch, change in self._log if epoch not in kept_epochs]:
            revert_changes(undone)
            self._log = [item for item in self._log if item[0] in kept_epochs]
            self._watch.commit_changes(self._watch.find_changes(), IMPORT_EPOCH)

    def use_epochs(self, kept_epochs: Container[bytes]) -> contextlib.AbstractContextManager[None]:
        """Return to the state after `kept_epochs` temporarily. Nothing may be committed meanwhile."""
        return self._watch.undo_changes(change for epoch, change in self._log if epoch not in kept_epochs)

    def find_changed_packages(self, packages: Set[str]) -> set[str]:
        changes = [*self._watch.find_changes(packages), *(change for _, change in self._log)]
        return {change.node.package for change in changes if _is_missing_in_tasks(change)} & packages

    def create_address(self, node: Node) -> Address | None:
        """Return None if the path to `node` has a key that another process cannot recognize."""
        if node.parent is None and node is self._watch.native_nodes.get(node.key):
            return node.key, None
        steps, root = [], node
        while root.parent is not None:
            if not _is_literal(root.key) or isinstance(root.parent.value, set):
                return None
            steps.append((root.epoch, root.key, type(root.value).__name__))
            root = root.parent
        address = root.key, tuple(reversed(steps))
        try:
            return address if self.find_node(address) is node else None
        except LookupError:
            return None

    def find_node(self, address: Address) -> Node:
        """Raises LookupError."""
        module_name, steps = address
        module = importlib.import_module(module_name)
        if id(module) not in self._watch.nodes:
            self._watch.add_packages([get_package(module_name)])
        node = self._watch.native_nodes[module_name] if steps is None else self._watch.nodes[id(module)]
        for epoch, key, type_name in steps or ():
            node = self._watch.nodes[id(self._versions.get((node, epoch), node.items)[key])]
            if type(node.value).__name__ != type_name:
                raise LookupError(f"The item {key!r} below the module {module_name} is no {type_name}")
        return node

    def find_addresses(self, objects: Mapping[int, object], root_ids: frozenset[int]) -> dict[int, Address]:
        """Objects of audited packages count only as the whole value of a variable. Many are constants."""
        watch = self._watch
        for node in watch.registry_nodes:
            if watch.is_opaque(node.package) and not objects.keys().isdisjoint(map(id, node.value.values())):
                raise SerializationError(f"Cannot serialize an object that {node.package} has registered")
        addresses: dict[int, Address] = {
            key: (type(objects[key]).__module__, name)
            for key in root_ids & objects.keys()
            if (name := find_singleton_name(objects[key]))
        }
        for nodes in (watch.array_nodes, watch.nodes):
            for key in objects.keys() & nodes.keys():
                is_counted = key in root_ids or not is_audited(nodes[key].package)
                if is_counted and (address := self.find_data_address(id(nodes[key].value))):
                    addresses[key] = address
        return addresses

    def find_data_address(self, object_id: int) -> Address | None:
        """Return the address of the library's data object with this id, if it has one."""
        node = self._watch.nodes.get(object_id)
        return (
            self.create_address(node) if node and not issubclass(type(node.value), _SAVED_BY_NAME) else None
        )

    def list_enclosing_addresses(self, changes: Iterable[Change]) -> list[Address]:
        """Return the addresses of the data objects that `changes` altered, directly or further inside."""
        object_ids = set[int]()
        for change in changes:
            node: Node | None = change.node
            while node is not None and id(node.value) not in object_ids:
                object_ids.add(id(node.value))
                node = node.parent
        return list(filter(None, map(self.find_data_address, object_ids)))

    def resolve_address(self, address: Address) -> Any:
        module_name, path = address
        return (
            getattr(importlib.import_module(module_name), path)
            if isinstance(path, str)
            else self.find_node(address).value
        )


def _is_missing_in_tasks(change: Change) -> bool:
    """Tasks get accessors, methods and colormaps through task_patches.py, and have their own generators."""
    node = change.node
    if issubclass(type(node.value), type) and node.value.__name__ in ACCESSOR_OWNERS.get(node.package, ()):
        return not all(hasattr(type(item), "__get__") for item in change.difference.assigned_items.values())
    return node.key not in ("_cmaps", NUMBA_GENERATORS)


def _is_literal(key: object) -> bool:
    return all(map(_is_literal, key)) if type(key) is tuple else type(key) in ATOM_TYPES
