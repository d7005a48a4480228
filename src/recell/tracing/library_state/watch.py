"""Detects changes to the data that installed libraries keep in memory.

`library.calibrate(3)` changes later results, but touches no variable and no file. The watch walks from a
package's modules through their classes, instances and containers, and remembers what each one references.
Comparing those references later reveals the change without running any code of the library.

It only detects. A notebook replays the cell that made a change, and a task that made one ends its process.
It cannot see native state, so a package that is not audited and has native code is reported as opaque.
"""

import itertools
import operator
import sys
import threading
import traceback
import types
from collections.abc import Callable, Iterable
from importlib.machinery import EXTENSION_SUFFIXES
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.packages import ENGINE_PACKAGES, is_audited
from recell.tracing.hooks.foreign_functions import (
    foreign_function_callers,
    install_foreign_function_hook,
)
from recell.tracing.library_state.audited_selection import Parts, iterate_audited_children
from recell.tracing.library_state.containers import (
    FUNCTION_CACHE,
    NAMESPACE,
    WEAK_REGISTRY,
    Accessor,
    Items,
    get_attribute_dict,
)
from recell.tracing.library_state.exemptions import (
    TRACKED_ELSEWHERE,
    is_cache,
    is_exempt_module,
    list_caching_packages,
)
from recell.tracing.library_state.native_settings import create_settings_accessor
from recell.tracing.library_state.nodes import ATOM_TYPES, Node
from recell.tracing.library_state.owners import find_defining_package
from recell.tracing.library_state.sections import Change, Section, create_sections
from recell.tracing.library_state.selection import has_unreadable_state, select_accessor

# The epoch of the objects that a module has when it is first watched.
INITIAL_EPOCH = b""
# The epoch of changes by imports, which another process may perform at another time.
IMPORT_EPOCH = b"import"

_STATELESS_TYPES = ATOM_TYPES | {
    types.CodeType,
    types.GetSetDescriptorType,
    types.MemberDescriptorType,
    types.MethodDescriptorType,
    types.WrapperDescriptorType,
}
_FOREIGN_FUNCTION_PACKAGES = frozenset({"cffi", "_cffi_backend"})


class LibraryWatch:
    """Watches the imported modules of the top-level `packages`.

    `nodes` has the objects by id, `array_nodes` the arrays by the id of their memory's owner, and
    `native_nodes` the native settings by module. `registry_nodes` are dictionaries with weak values.
    `parts` has the tables and caches of audited packages by attribute name, and `caches` those with entries.
    """

    def __init__(self, packages: Iterable[str] = ()) -> None:
        self.nodes: dict[int, Node] = {}
        self.array_nodes: dict[int, Node] = {}
        self.registry_nodes: list[Node] = []
        self.native_nodes: dict[str, Node] = {}
        self.parts: dict[str, Parts] = {}
        self.caches: Parts = {}
        self._exempt_modules: list[Node] = []
        self._cache_owners: dict[str, dict[str, list[object]]] = {}
        self._sections: dict[str, list[Section]] = {}
        self._references: dict[str, set[str]] = {}
        self._opaque_packages: set[str] = set()
        self._cached_functions: dict[str, set[Any]] = {}
        self._ignored: dict[int, object] = {}
        self._seen_names: set[str] = set()
        self._unwatched_names: dict[str, list[str]] = {}
        install_foreign_function_hook()
        self.add_packages(packages)

    def list_packages(self) -> list[str]:
        return list(self._sections)

    def list_unwatched_packages(self) -> set[str]:
        """Return the packages that have imported modules which are not watched."""
        self._collect_new_modules()
        return set(self._unwatched_names)

    def has_package(self, package: str) -> bool:
        return package in self._sections

    def add_packages(self, packages: Iterable[str] = ()) -> None:
        """Watch `packages` too, and the newly imported modules of all watched packages."""
        for package in set(packages) - ENGINE_PACKAGES:
            self._sections.setdefault(package, [])
        self._collect_new_modules()
        # An object's path identifies it in other processes, so it must not depend on the order of imports.
        packages = self._unwatched_names.keys() & self._sections.keys() - ENGINE_PACKAGES
        packages = sorted(package for package in packages if not _is_importing(sys.modules.get(package)))
        if packages:
            self._collect_ignored_objects()
        # An object that two packages reference belongs to the first.
        for package in sorted(packages, key=is_audited, reverse=True):
            names = self._unwatched_names.pop(package, [])  # Reading an object may import a module.
            nodes = [node for name in sorted(names) for node in self._create_module_nodes(name)]
            self._add_nodes(nodes, INITIAL_EPOCH)

    def add_probe(self, package: str, read_items: Callable[[], Items]) -> None:
        """Count a change of what `read_items` returns as a change of `package` that cannot be written."""
        node = Node(read_items, Accessor(operator.call, is_computed=True), package, None, "", INITIAL_EPOCH)
        self._sections.setdefault(package, []).append(Section([node]))

    def find_changes(self, packages: Iterable[str] | None = None) -> list[Change]:
        """Return the uncommitted changes to the state of `packages`, by default of all watched ones."""
        sections = self.list_sections(self._sections if packages is None else packages)
        return [change for section in sections for change in section.find_changes()]

    def list_sections(self, packages: Iterable[str]) -> list[Section]:
        return [section for package in packages for section in self._sections.get(package, ())]

    def commit_changes(self, changes: Iterable[Change], epoch: bytes) -> None:
        """Compare with the state after `changes` from now on, and watch the objects that they added."""
        for change in changes:
            change.node.items = change.new_items
            if change.node.accessor is WEAK_REGISTRY and epoch != IMPORT_EPOCH:
                # Watching the registered objects would keep them alive.
                self._opaque_packages.add(change.node.package)
            self._add_nodes(self._create_children([change.node], epoch), epoch)

    def list_cached_functions(self, package: str) -> list[Any]:
        """Return the functions of the unaudited `package` that have a `functools` cache."""
        return list(self._cached_functions.get(package, ()))

    def find_referenced_packages(self, package: str) -> set[str]:
        """Return the packages whose modules, definitions or data the unaudited `package` holds."""
        return set(filter(sys.modules.__contains__, self._references.get(package, ())))

    def find_cache_owners(self, name: str) -> dict[str, list[object]]:
        """Return, by package, the modules, classes and instances whose attribute `name` is not watched."""
        if (owners := self._cache_owners.get(name)) is None:
            nodes = [node for node in self._exempt_modules if name in node.items]
            nodes += (
                node
                for section in self.list_sections(list_caching_packages(name))
                for node in section.nodes
                if node.accessor is NAMESPACE
                and (node.parent or name in node.items)
                and is_cache(node.value, name)
            )
            owners = self._cache_owners[name] = {}
            for node in nodes:
                owners.setdefault(node.package, []).append(node.value)
        return owners

    def is_tracked_elsewhere(self, value: object) -> bool:
        return value is not None and id(value) in self._ignored

    def mark_opaque(self, packages: Iterable[str]) -> None:
        """Declare that the state of `packages` can change unobserved, as it does in their own threads."""
        self._opaque_packages.update(packages)

    def is_opaque(self, package: str) -> bool:
        """Return whether the watched `package` may have state that cannot be read, as in native code."""
        return not is_audited(package) and (
            package in self._opaque_packages
            or package in foreign_function_callers
            or not _FOREIGN_FUNCTION_PACKAGES.isdisjoint(self.find_referenced_packages(package))
        )

    def _collect_new_modules(self) -> None:
        if len(sys.modules) == len(self._seen_names):
            return
        names = list(sys.modules)
        for name in itertools.filterfalse(self._seen_names.__contains__, names):
            self._unwatched_names.setdefault(get_package(name), []).append(name)
        self._seen_names = set(names)

    def _collect_ignored_objects(self) -> None:
        for module_name, _, name in (location.partition(":") for location in TRACKED_ELSEWHERE):
            if issubclass(type(module := sys.modules.get(module_name)), types.ModuleType):
                value = get_attribute_dict(module).get(name)
                self._ignored[id(value)] = value

    def _create_module_nodes(self, name: str) -> list[Node]:
        module, package = sys.modules.get(name), get_package(name)
        if not issubclass(type(module), types.ModuleType) or id(module) in self.nodes:
            return []
        node = Node(module, NAMESPACE, package, None, name, INITIAL_EPOCH)
        if _is_importing(module) or (is_audited(package) and _is_parent_executing(name)):
            self._seen_names.discard(name)
            return []
        own_name = node.items.get("__name__")
        if own_name != name and sys.modules.get(str(own_name)) is module:
            return []
        self.nodes[id(module)] = node
        self._cache_owners = {}
        if is_exempt_module(name):
            self._exempt_modules.append(node)
        if str(node.items.get("__file__")).endswith(tuple(EXTENSION_SUFFIXES)):
            self._opaque_packages.add(package)
        if (accessor := create_settings_accessor(name)) is None:
            return [node]
        self.native_nodes[name] = Node(module, accessor, package, None, name, INITIAL_EPOCH)
        return [node, self.native_nodes[name]]

    def _add_nodes(self, nodes: list[Node], epoch: bytes) -> None:
        """Watch the new `nodes`, which are of one package and depth, and their descendants."""
        level = nodes
        while level:
            level = self._create_children(level, epoch)
            nodes = nodes + level
        if nodes:
            self._sections[nodes[0].package] += create_sections(nodes)

    def _create_children(self, parents: list[Node], epoch: bytes) -> list[Node]:
        if not is_audited(package := parents[0].package):
            return [child for parent in parents for child in self._create_unaudited_children(parent, epoch)]
        children = []
        for object_id, value, accessor, parent, key in iterate_audited_children(
            parents, self.nodes, self.parts, self.caches
        ):
            if object_id not in self._ignored:
                children.append(node := Node(value, accessor, package, parent, key, epoch))
                self.nodes[object_id] = node
        return children

    def _create_unaudited_children(self, parent: Node, epoch: bytes) -> list[Node]:
        nodes, package, children = self.nodes, parent.package, list[Node]()
        references = self._references.setdefault(package, set())
        for key, value in parent.items.items():
            if type(value) in _STATELESS_TYPES:
                continue
            node = nodes.get(object_id := id(value))
            references.add(node.package if node else find_defining_package(value))
            if node or object_id in self._ignored:
                continue
            try:
                if accessor := select_accessor(parent, key, value):
                    children.append(self._register_node(Node(value, accessor, package, parent, key, epoch)))
                elif has_unreadable_state(value, package):
                    self._opaque_packages.add(package)
            except Exception:  # A metaclass or proxy can refuse any access.
                self._opaque_packages.add(package)
        return children

    def _register_node(self, node: Node) -> Node:
        value = node.value
        if node.accessor is FUNCTION_CACHE:
            package = get_package(getattr(value, "__module__", node.package))
            self._cached_functions.setdefault(package, set()).add(value)
        elif node.accessor is WEAK_REGISTRY:
            self.registry_nodes.append(node)
        elif type(value).__name__ == "ndarray" and value.flags.writeable:
            from recell.fingerprint.adapters.array_memory import find_memory_owner

            self.array_nodes.setdefault(id(find_memory_owner(value)), node)
        self.nodes[id(value)] = node
        return node


def _is_importing(module: object) -> bool:
    is_module = issubclass(type(module), types.ModuleType)
    return is_module and getattr(get_attribute_dict(module).get("__spec__"), "_initializing", False)


def _is_parent_executing(module_name: str) -> bool:
    """Return whether the caller is the main thread, inside the import of a package that has `module_name`.

    That package may still fill the module's tables, as `dask.array` does for `dask.array.core`. An import on
    another thread does not count, because a cell can change the module meanwhile.
    """
    parents = itertools.accumulate(module_name.split(".")[:-1], "{}.{}".format)
    importing_names = {name for name in parents if _is_importing(sys.modules.get(name))}
    if not importing_names or threading.current_thread() is not threading.main_thread():
        return False
    return any(
        frame.f_code.co_name == "<module>" and dict.get(frame.f_globals, "__name__") in importing_names
        for frame, _ in traceback.walk_stack(sys._getframe())
    )
