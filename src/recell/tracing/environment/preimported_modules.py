"""Checks a task's import of a module that the client imported for it, with other files or variables."""

import contextlib
import importlib
import os
import sys
from collections.abc import Iterable
from importlib.machinery import PathFinder
from itertools import takewhile

from recell.fingerprint.code_analysis import Import
from recell.fingerprint.late_classes import replace_snapshot_classes, reuse_enums
from recell.fingerprint.late_modules import resolve_statement
from recell.fingerprint.modules import (
    ModuleSnapshot,
    checked_module_names,
    client_modules,
    is_local_module,
    preimported_names,
    preimported_paths,
    replace_modules,
)
from recell.fingerprint.preimport_variables import (
    has_named_variable,
    has_outdated_variable,
)
from recell.fingerprint.task_patches import extend_module_path
from recell.formats.errors import RecellError
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_directly, stat_untraced
from recell.tracing.environment.late_variables import library_assignments, read_assignments, task_assignments
from recell.tracing.environment.loaded_modules import SnapshotImporter
from recell.tracing.environment.variables import copy_environ
from recell.tracing.scope import is_recording, state, suspend_tracing

_INITIAL_SEARCH_PATH = tuple(sys.path)

# The modules that have replaced a snapshot or a library. No other task can run in this process.
repeated_imports: set[str] = set()


def check_preimported_modules(name: str, imported_names: Iterable[str]) -> None:
    """Repeat the import if the running task has changed what it would load, or else raise RecellError."""
    new_names, new_paths = set(), []
    for item in {
        get_package(name),
        name,
        *(f"{name}.{child}" for child in imported_names),
    } - checked_module_names:
        path = preimported_paths.get(item)
        if path and type(sys.modules.get(item)) is ModuleSnapshot and is_recording():
            with suspend_tracing(), contextlib.suppress(OSError):  # The worker need not see the file.
                if new_path := _find_replacement(item, path):
                    new_paths.append(new_path)
            new_names.add(item)
    if (outdated_reads := _list_outdated_reads(new_names)) or new_paths:
        library_assignments.update(variable for _, variable in outdated_reads)
        read_assignments.clear()
        path = preimported_paths[item := min(new_names)]
        directory = path.rsplit(os.sep, item.count(".") + 1 + path.endswith("/__init__.py"))[0]
        (sys.path.append if new_paths else extend_module_path)(directory)
        _repeat_import(name, imported_names, min(new_paths, default=None))
    checked_module_names.update(new_names)


def check_relative_import(name: str, imported_names: Iterable[str], level: int, package: object) -> None:
    statement = resolve_statement(Import(name, tuple(imported_names), level), package)
    if not statement.level:
        check_preimported_modules(statement.module_name, statement.imported_names)


def _list_outdated_reads(module_names: set[str]) -> list[tuple[str, str]]:
    """Return each of `module_names` with each variable that its import used and the task has changed."""
    if not (module_names and state.view and (library_assignments or task_assignments)):
        return []
    environ = copy_environ()
    changed_names = {name for name in task_assignments if environ.get(name) != state.view.environ.get(name)}
    return [
        (item, variable)
        for item in module_names - _list_imported_names()
        for variable in library_assignments | changed_names
        if has_outdated_variable(item, variable)
        and (variable in library_assignments or has_named_variable(item, variable))
    ]


def _list_imported_names() -> set[str]:
    return checked_module_names.union(*(preimported_names.get(name, ()) for name in checked_module_names))


def _repeat_import(name: str, imported_names: Iterable[str], new_path: str | None) -> None:
    """Import `name` from its files. Keep the result if it used a changed variable, or for a `new_path`."""
    snapshots = {key: module for key, module in sys.modules.copy().items() if type(module) is ModuleSnapshot}
    replace_modules(dict.fromkeys(snapshots))
    earlier_names = set(sys.modules)
    importer = SnapshotImporter(snapshots, set().union(*preimported_names.values()) - _list_imported_names())
    sys.meta_path.insert(0, importer)
    try:
        with reuse_enums(snapshots):
            importlib.__import__(name, fromlist=tuple(imported_names))
    except Exception:  # The worker need not see the files.
        if new_path or read_assignments or importer.list_damaged_modules():
            raise
    finally:
        sys.meta_path.remove(importer)
        repeated_imports.update([name] if new_path else sys.modules.keys() & client_modules.keys())
        modules = replace_modules(dict.fromkeys(filter(is_local_module, set(sys.modules) - earlier_names)))
        replace_modules(snapshots)
    if not (new_path or read_assignments or importer.list_damaged_modules()):
        importer.restore_snapshots()
        return
    if lost_name := importer.find_lost_module(modules):
        if new_path:
            raise RecellError(
                f"The task wrote or selected {new_path} and then imported {name}. That import would lose "
                f"changes to {lost_name}. Load the file with runpy.run_path instead"
            )
        variable = min(read_assignments or library_assignments)
        raise RecellError(
            f"The environment variable {variable} was changed in the task, and the import of {name} uses "
            f"it. That import cannot be repeated, because it would lose changes to {lost_name}. "
            f"Set {variable} before submitting the task"
        )
    replace_modules(modules)
    replace_snapshot_classes(snapshots[key] for key in snapshots.keys() & modules.keys())
    repeated_imports.add(name)


def _list_inserted_entries(directory: str) -> list[str]:
    """Return the task's entries of `sys.path` that may precede those of the client in `directory`."""
    defaults = {directory, *_INITIAL_SEARCH_PATH}
    end_index = max((sys.path.index(entry) for entry in defaults if entry in sys.path), default=0)
    prepended = list(takewhile(lambda entry: entry != directory, sys.path))
    return prepended + [entry for entry in sys.path[len(prepended) : end_index] if entry not in defaults]


def _find_replacement(name: str, path: str) -> str | None:
    """Return the file that the task has for module `name`, if its content differs from that at `path`.

    The untraced calls bypass the task's staged writes.
    """
    new_path = path
    entries = _list_inserted_entries(state.view.directory) if state.view else []
    if "." not in name and state.view and (spec := PathFinder.find_spec(name, entries)) and spec.origin:
        # A task's `sys.path` starts with the notebook's directory, even if the client's does not.
        default_spec = PathFinder.find_spec(name, [state.view.directory, *_INITIAL_SEARCH_PATH])
        if not default_spec or default_spec.origin != spec.origin:
            new_path = spec.origin
    if os.path.samestat(os.stat(new_path), stat_untraced(path)):
        return None
    with open(new_path, "rb") as file:
        return new_path if file.read() != read_directly(path) else None
