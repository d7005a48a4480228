"""Detects the state that a task leaves in installed libraries."""

import contextlib
import functools
import itertools
import os
import sys
from collections.abc import Iterator, Set
from importlib.machinery import ModuleSpec
from types import FunctionType, ModuleType

from recell.fingerprint.code import decoded_code
from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.function_caches import is_mutable
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.libraries.generators import NUMBA_GENERATORS
from recell.libraries.packages import AUDITED_PACKAGES, ENGINE_PACKAGES, SELF_CONTAINED_PACKAGES, is_audited
from recell.tracing.environment.import_contexts import observe_imports
from recell.tracing.environment.library_graph import find_usage
from recell.tracing.hooks.numba_cache import enable_compilation_cache
from recell.tracing.library_state.containers import FUNCTION_CACHE, MAPPING, SEQUENCE
from recell.tracing.library_state.exemptions import is_cache, is_exempt_module
from recell.tracing.library_state.nodes import Node
from recell.tracing.library_state.sections import Change, Section, create_sections, merge_small_sections
from recell.tracing.library_state.setter_calls import call_counts, install_setter_hooks
from recell.tracing.library_state.watch import INITIAL_EPOCH, LibraryWatch
from recell.tracing.scope import suspend_tracing

# With these modules, built-ins and attributes, code can reach a package without importing or naming it.
_REFLECTIVE_PACKAGES = frozenset({"gc", "inspect", "pkgutil", "pydoc", "sys", "unittest"})
_REFLECTIVE_NAMES = frozenset({"eval", "exec", "__globals__", "__subclasses__"})
# The watch does not read these fields of an audited library's functions.
_DEFAULT_ARGUMENT_NAMES = frozenset({"__defaults__", "__kwdefaults__"})

library_watch = LibraryWatch()
_is_importing = False
_preloaded_packages: set[str] = set()


def watch_loaded_libraries() -> None:
    """Record the state of the third-party libraries. Processes forked from this one inherit the record."""
    install_setter_hooks()
    _watch_new_modules()
    library_watch.commit_changes(library_watch.find_changes(), INITIAL_EPOCH)
    _preloaded_packages.update(library_watch.list_packages())


@contextlib.contextmanager
def exclude_changes() -> Iterator[None]:
    """Take what the body changes in libraries, such as recell's own hooks, for their initial state."""
    with suspend_tracing():
        changed_nodes = {change.node for change in library_watch.find_changes()}
    try:
        yield
    finally:
        with suspend_tracing():
            changes = [item for item in library_watch.find_changes() if item.node not in changed_nodes]
            library_watch.commit_changes(changes, INITIAL_EPOCH)


def _watch_new_modules() -> None:
    packages = library_watch.list_unwatched_packages() - sys.stdlib_module_names - ENGINE_PACKAGES
    library_watch.add_packages(itertools.filterfalse(is_user_module, packages))


class LibraryChanges:
    """The present state of the packages that the loaded user code can reach from `module_names`."""

    def __init__(self, module_names: Set[str]) -> None:
        _install_hooks()
        _watch_new_modules()
        names = {
            name for code in decoded_code.values() for item in iterate_code(code) for name in item.co_names
        }
        self._can_change_defaults = not _DEFAULT_ARGUMENT_NAMES.isdisjoint(names)
        modules = _find_named_modules({*module_names, *map(get_package, module_names)}, names)
        self._packages = {get_package(module.__name__) for module in modules}
        if names & _REFLECTIVE_NAMES or self._packages & _REFLECTIVE_PACKAGES:
            self._packages.update(map(get_package, list(sys.modules)))
        used_packages = find_usage(frozenset(module_names)).packages
        for package in used_packages - AUDITED_PACKAGES:
            self._packages |= library_watch.find_referenced_packages(package) & sys.stdlib_module_names
        library_watch.add_packages(self._packages & sys.stdlib_module_names)
        # Comparing copies memory pages of the fork server, which is wasted if the process ends anyway.
        if not any(map(library_watch.is_opaque, used_packages)):
            library_watch.commit_changes(
                library_watch.find_changes(self._packages | used_packages), INITIAL_EPOCH
            )
        self._merged_sections: dict[tuple[frozenset[str], int], list[Section]] = {}
        self._call_counts = call_counts.copy()
        containers = [vars(os.environ)["_data"], *_list_unwatched_containers(modules, names)]
        self._sections = create_sections(
            [
                Node(item, MAPPING if isinstance(item, dict) else SEQUENCE, "", None, "", b"")
                for item in containers
            ]
        )

    def has_changed(self, packages: frozenset[str]) -> bool:
        """Return whether a task that used `packages`, also indirectly, may have left state in a library."""
        if (key := (packages, len(library_watch.nodes))) not in self._merged_sections:
            if self._can_change_defaults or any(map(library_watch.is_opaque, packages)):
                return True
            sections = self._sections + library_watch.list_sections(self._packages | packages)
            if any(_can_affect_tasks(change) for section in sections for change in section.find_changes()):
                return True
            self._merged_sections[key] = merge_small_sections(sections)
        for section in self._merged_sections[key]:
            if (changes := section.find_changes()) and any(map(_can_affect_tasks, changes)):
                return True
        return call_counts.items() != self._call_counts.items()


def _find_named_modules(module_names: set[str], attribute_names: set[str]) -> list[ModuleType]:
    """Return the loaded `module_names`, and the modules that chains of `attribute_names` reach from them."""
    modules = [sys.modules[name] for name in module_names - {"recell"} if name in sys.modules]
    for module in modules:
        values = map(vars(module).get, attribute_names)
        modules += {value for value in values if type(value) is ModuleType and value not in modules}
    return modules


def _list_unwatched_containers(modules: list[ModuleType], attribute_names: set[str]) -> list[object]:
    """Return the caches and function attributes that code can change through `attribute_names`."""
    containers: list[object] = []
    for module in modules:
        if is_exempt_module(module.__name__) or any(
            is_cache(module, name) for name in attribute_names & vars(module).keys()
        ):
            containers.append(vars(module))
        for value in map(vars(module).get, attribute_names - {"modules"}):
            value = vars(value) if type(value) is FunctionType else value
            if issubclass(type(value), dict | list | set) and id(value) not in library_watch.nodes:
                containers.append(value)
    return containers


def _can_affect_tasks(change: Change) -> bool:
    """An immutable result in a `functools` cache stays valid until another change, which ends the process."""
    if change.node.accessor is FUNCTION_CACHE:
        return is_mutable(tuple(change.difference.assigned_items.values()))
    return bool(change.node.key != NUMBA_GENERATORS)


@functools.cache
def _install_hooks() -> None:
    observe_imports(_observe_import)
    enable_compilation_cache(_has_changed_third_party_data)


def _has_changed_third_party_data() -> bool:
    """An unknown package that this process imported counts, because it may have read the task's files."""
    packages = set(library_watch.list_packages()) - sys.stdlib_module_names
    if not all(map(is_audited, packages - _preloaded_packages)):
        return True
    return any(map(_can_affect_tasks, library_watch.find_changes(packages)))


@contextlib.contextmanager
def _observe_import(spec: ModuleSpec) -> Iterator[None]:
    """Watch the modules that a task imports before it can change them.

    What a self-contained package registers meanwhile is no change, because a worker may have preloaded it.
    """
    global _is_importing
    if _is_importing:
        yield
        return
    _is_importing = True
    try:
        with (
            exclude_changes()
            if get_package(spec.name) in SELF_CONTAINED_PACKAGES
            else contextlib.nullcontext()
        ):
            yield
    finally:
        with suspend_tracing():
            _watch_new_modules()
        _is_importing = False
