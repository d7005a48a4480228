"""Finds the preloaded libraries whose import changes another library, which other tasks must not see."""

import contextlib
import functools
import sys
from collections.abc import Iterator
from types import ModuleType

from recell.execution.child.library_changes import library_watch, watch_loaded_libraries
from recell.fingerprint.edited_packages import hash_edits, list_outdated_packages
from recell.formats.module_names import get_package
from recell.libraries.import_hooks import call_after_import
from recell.libraries.option_stores import OPTION_STORES, Options, subtract_options
from recell.libraries.packages import AUDITED_PACKAGES, SELF_CONTAINED_PACKAGES
from recell.tracing.environment.library_graph import find_usage
from recell.tracing.library_state.containers import NAMESPACE
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.watch import INITIAL_EPOCH

_patching_packages: set[str] = set()
# While an import is watched, this holds the options that each library had before it.
_initial_options: list[dict[str, Options]] = []


@contextlib.contextmanager
def watch_import(package: str) -> Iterator[None]:
    """Note whether the imports of `package` in this context replace data or options of other packages."""
    if package in SELF_CONTAINED_PACKAGES:
        yield
        _hash_loaded_packages()
        return
    _watch_audited_packages()
    watch_loaded_libraries()
    _initial_options.append(_read_options())
    try:
        yield
    finally:
        initial, present = _initial_options.pop(), _read_options()
        _hash_loaded_packages()
        changes = library_watch.find_changes()
        library_watch.commit_changes(changes, INITIAL_EPOCH)
        has_set_options = any(subtract_options(initial[name], present[name]) for name in initial)
        if has_set_options or any(change.node.package != package and _is_patch(change) for change in changes):
            _patching_packages.add(package)


def list_foreign_patches(modules: list[str], client_edits: dict[str, bytes]) -> list[str]:
    """Return the loaded patching packages that importing `modules` would not have loaded.

    A package that they would load in another form, because it was edited since, counts too.
    """
    packages = {*find_usage(frozenset(modules)).packages, *map(get_package, modules)}
    return sorted((_patching_packages - packages) | list_outdated_packages(packages, client_edits))


def _hash_loaded_packages() -> None:
    for name in set(map(get_package, list(sys.modules))):
        hash_edits(name)


def _read_options() -> dict[str, Options]:
    storages = {package: store.find_storage() for package, store in OPTION_STORES.items()}
    return {
        package: OPTION_STORES[package].list_options(item)
        for package, item in storages.items()
        if item is not None
    }


@functools.cache
def _watch_audited_packages() -> None:
    library_watch.add_packages(AUDITED_PACKAGES)
    for package in AUDITED_PACKAGES - sys.modules.keys():
        call_after_import(package, _watch_dependency)


def _watch_dependency(module: ModuleType) -> None:
    if _initial_options and not _is_audited_import_running(module):
        library_watch.add_packages()
        _initial_options[0] = _read_options() | _initial_options[0]


def _is_audited_import_running(finished: ModuleType) -> bool:
    specs = (
        getattr(module, "__spec__", None)
        for name, module in list(sys.modules.items())
        if module is not finished and get_package(name) in AUDITED_PACKAGES
    )
    return any(getattr(spec, "_initializing", False) for spec in specs)


def _is_patch(change: Change) -> bool:
    """An addition, such as an accessor or a colormap, affects only code that would otherwise fail."""
    if change.node.package in sys.stdlib_module_names and change.node.accessor is not NAMESPACE:
        return False
    return not change.node.accessor.is_positional and any(
        key in change.old_items
        for key in [*change.difference.assigned_items, *(change.difference.removed_keys or ())]
    )
