"""The changes to libraries that the watch sees during one execution of a cell.

They are hashed and never saved. An equal digest after an edit stops the invalidation, and a different digest
after a replay shows that the cell is nondeterministic.
"""

import itertools
import os
from collections.abc import Iterable
from typing import Any

from recell.fingerprint.environment import get_environment
from recell.fingerprint.modules import is_local_module
from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.notebook.libraries.local_modules import hash_local_module
from recell.notebook.libraries.names import get_library
from recell.notebook.libraries.objects import LibraryObjects
from recell.notebook.records import Import
from recell.notebook.replay.lineage import UNHASHED_CHANGE
from recell.notebook.variables.value_description import describe_value
from recell.tracing.environment.library_graph import add_registered_modules
from recell.tracing.library_state.containers import NAMESPACE, Items
from recell.tracing.library_state.nodes import Difference, Node, compute_difference, is_literal, list_path
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.watch import IMPORT_EPOCH
from recell.tracing.scope import suspend_tracing


class LibraryChanges:
    """The LibraryTracker's listener.

    `patches` has, by library, the digest of what imports did to it. Repeating an import restores that.
    `imports` are the ones that patched a library or registered an accessor. `global_names` are the globals
    of the notebook's functions, and the keys of its classes, in the hashed changes.
    """

    def __init__(self, objects: LibraryObjects, namespace: dict[str, Any]) -> None:
        self.patches: dict[str, bytes] = {}
        self.imports: list[Import] = []
        self.global_names: set[str] = set()
        self._objects, self._namespace = objects, namespace
        self._epoch = os.urandom(8)
        self._initial_items: dict[Node, Items] = {}
        self._patched_nodes: list[Node] = []
        self._packages_before_import: dict[str, set[str]] = {}

    def commit_changes(self, packages: Iterable[str] | None = None) -> None:
        changes = self._objects.watch.find_changes(packages)
        for change in changes:
            if change.node.epoch != self._epoch:  # A new object is part of the change that added it.
                self._initial_items.setdefault(change.node, change.old_items)
        self._objects.commit_changes(changes, self._epoch)

    def commit_import(self, module_name: str, changes: list[Change]) -> None:
        if is_local_module(module_name):  # Unlike an installed module, it often reads the project's files.
            contents = self._hash_differences({change.node: change.difference for change in changes})
            identity = hash_parts(hash_local_module(module_name), *sorted(contents.values()))
        else:
            self.imports.append(Import(module_name))
            self._packages_before_import[module_name] = self.list_packages()
            identity = repr((module_name, get_environment([module_name]))).encode()
        self.add_patch((change.node.package for change in changes), identity)
        self._patched_nodes += [change.node for change in changes]
        self._objects.commit_changes(changes, IMPORT_EPOCH)

    def add_patch(self, packages: Iterable[str], *identity: bytes) -> None:
        """Record a change to `packages` that needs no replay."""
        for library in set(map(get_library, packages)):
            self.patches[library] = hash_parts(self.patches.get(library, b""), *identity)

    def record_accessors(self, module_name: str, accessors: list[str]) -> None:
        self.imports.append(Import(module_name, tuple(sorted(accessors))))

    def list_packages(self) -> set[str]:
        """Return the packages with a committed change so far."""
        return {node.package for node in self._initial_items}

    def list_earlier_packages(self, module_name: str) -> set[str]:
        """Return the packages whose committed changes may have preceded the import of `module_name`.

        The changes to an audited package stay uncommitted during an import that a library makes.
        """
        packages = self.list_packages()
        return self._packages_before_import.get(module_name, packages).union(filter(is_audited, packages))

    def list_changed_nodes(self) -> list[Node]:
        """Return the objects that existed before the cell, and that it or its imports changed."""
        return [*self._initial_items, *self._patched_nodes]

    def list_replaced_values(self) -> list[tuple[str, list[object]]]:
        """Return, for each object with a net committed change, its package and its items' earlier values."""
        return [
            (node.package, [items[key] for key in difference.assigned_items if key in items])
            for node, items in self._initial_items.items()
            if (difference := compute_difference(node, items, node.items))
        ]

    def list_patched_functions(self) -> list[tuple[object, str, object]]:
        """Return the module or class, the name and the earlier value of each replaced callable attribute."""
        return [
            (node.value, key, items[key])
            for node, items in self._initial_items.items()
            if node.accessor is NAMESPACE and (difference := compute_difference(node, items, node.items))
            for key in difference.assigned_items
            if callable(items.get(key))
        ]

    def hash_changes(self, module_patches: dict[str, dict[str, object]]) -> dict[str, bytes]:
        """Return the digest of the net change to each library, and of the patches to local modules."""
        packages = itertools.groupby(module_patches.items(), lambda item: get_package(item[0]))
        return {
            get_library(package): self._hash_items(list(items), [package]) for package, items in packages
        } | self._hash_differences(
            {
                node: difference
                for node, items in self._initial_items.items()
                if (difference := compute_difference(node, items, node.items))
            }
        )

    def _hash_differences(self, differences: dict[Node, Difference]) -> dict[str, bytes]:
        items_by_library: dict[str, list[tuple[Any, ...]]] = {}
        packages: dict[str, set[str]] = {}
        for node, difference in differences.items():
            packages.setdefault(get_library(node.package), set()).add(node.package)
            path = tuple(item.key for item in list_path(node))
            items_by_library.setdefault(get_library(node.package), []).append((path, *difference))
        return {
            library: self._hash_items(items, packages[library]) for library, items in items_by_library.items()
        }

    def _hash_items(self, items: list[tuple[Any, ...]], packages: Iterable[str]) -> bytes:
        """The digest only names a library's functions, so its version becomes an input of `packages`."""
        has_portable_paths = all(is_literal(item[0]) for item in items)
        if has_portable_paths:
            items.sort(key=lambda item: repr(item[0]))
        with self._objects.serialize_by_content():
            variable = describe_value(items, self._namespace).variable
        self.global_names.update(variable.global_names)
        with suspend_tracing():
            for package in packages:
                add_registered_modules(package, variable.modules)
        return (has_portable_paths and variable.get_content_digest()) or UNHASHED_CHANGE
