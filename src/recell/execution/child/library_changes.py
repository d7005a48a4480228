"""Detects the state that a task leaves in installed libraries."""

import contextlib
import functools
import itertools
import re
import sys
from collections.abc import Iterator, Set
from importlib.machinery import ModuleSpec
from types import ModuleType

from recell.fingerprint.code import decoded_code
from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.function_caches import is_mutable
from recell.fingerprint.modules import is_user_module
from recell.formats.module_names import get_package
from recell.tracing.import_contexts import observe_imports
from recell.tracing.library_graph import find_usage
from recell.tracing.library_state.containers import FUNCTION_CACHE
from recell.tracing.library_state.packages import (
    AUDITED_PACKAGES,
    ENGINE_PACKAGES,
    SELF_CONTAINED_PACKAGES,
    is_audited,
)
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.setter_calls import call_counts, install_setter_hooks
from recell.tracing.library_state.watch import INITIAL_EPOCH, LibraryWatch
from recell.tracing.scope import suspend_tracing

# Such a function may change what the watch cannot read: a native setting or an attribute of the process.
_SETTER_NAME = re.compile(
    r"(re|un)?set(?!diff|xor|attr$|item$|_options?$|$)|(de|un)?register|(un)?install|enable|disable|use$|use_"
    r"|\w+Config$|\w+_limits?$|putenv|nice$|signal$"
)
# With these, code can reach any package.
_REFLECTION_NAMES = frozenset({"eval", "exec", "modules", "__globals__", "__subclasses__", "patch"})

library_watch = LibraryWatch()
_is_importing = False


def watch_loaded_libraries() -> None:
    """Record the state of the third-party libraries. Processes forked from this one inherit the record."""
    install_setter_hooks()
    _watch_new_modules()
    library_watch.commit_changes(library_watch.find_changes(), INITIAL_EPOCH)


def _watch_new_modules() -> None:
    packages = library_watch.list_unwatched_packages() - sys.stdlib_module_names - ENGINE_PACKAGES
    library_watch.add_packages(itertools.filterfalse(is_user_module, packages))


class LibraryChanges:
    """The present state of the packages that the loaded user code can reach from `module_names`."""

    def __init__(self, module_names: Set[str]) -> None:
        _install_import_hook()
        names = {
            name
            for code in decoded_code.values()
            for nested in iterate_code(code)
            for name in nested.co_names
        }
        modules = {
            sys.modules[name]
            for name in sys.modules.keys() & {*module_names, *map(get_package, module_names)}
        }
        self._calls_setter = False
        for module in (pending := list(modules)):
            attributes = {name: vars(module)[name] for name in names & vars(module).keys()}
            self._calls_setter |= module.__name__ != "recell" and any(map(_SETTER_NAME.match, attributes))
            pending += (new := {item for item in attributes.values() if type(item) is ModuleType} - modules)
            modules |= new
        self._packages = {get_package(module.__name__) for module in modules}
        if names & _REFLECTION_NAMES:
            self._packages.update(map(get_package, list(sys.modules)))
        self._call_count = call_counts.total()
        watch_loaded_libraries()
        for package in itertools.filterfalse(is_audited, find_usage(frozenset(module_names)).packages):
            self._packages |= library_watch.find_referenced_packages(package) & sys.stdlib_module_names
        library_watch.add_packages(self._packages & sys.stdlib_module_names)

    def has_changed(self, packages: frozenset[str]) -> bool:
        """Return whether a task that used `packages`, also indirectly, may have left state in a library."""
        return (
            self._calls_setter
            or self._call_count != call_counts.total()
            or any(map(library_watch.is_opaque, packages - AUDITED_PACKAGES))
            or any(map(_can_affect_tasks, library_watch.find_changes(self._packages | packages)))
        )


def _can_affect_tasks(change: Change) -> bool:
    """An immutable result in a `functools` cache stays valid until another change, which ends the process."""
    return change.node.accessor is not FUNCTION_CACHE or is_mutable(
        tuple(change.difference.assigned_items.values())
    )


@functools.cache
def _install_import_hook() -> None:
    observe_imports(_observe_import)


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
        with suspend_tracing():
            changed_nodes = {change.node for change in library_watch.find_changes()}
        yield
    finally:
        with suspend_tracing():
            if get_package(spec.name) in SELF_CONTAINED_PACKAGES:
                changes = [item for item in library_watch.find_changes() if item.node not in changed_nodes]
                library_watch.commit_changes(changes, INITIAL_EPOCH)
            _watch_new_modules()
        _is_importing = False
