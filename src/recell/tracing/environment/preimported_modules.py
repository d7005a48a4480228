"""Checks a task's import of a module that the client imported for it, with other files or variables."""

import contextlib
import importlib
import os
import sys
from collections.abc import Iterable
from importlib.machinery import PathFinder
from itertools import takewhile

from recell.fingerprint.code_analysis import Import
from recell.fingerprint.late_modules import resolve_statement
from recell.fingerprint.modules import (
    ModuleSnapshot,
    checked_module_names,
    initial_signatures,
    is_local_module,
    preimported_names,
    preimported_paths,
    read_signature,
    replace_modules,
    source_digests,
)
from recell.fingerprint.preimport_variables import ALL_VARIABLES, make_read_entry
from recell.formats.digest import hash_parts
from recell.formats.errors import RecellError
from recell.formats.module_names import get_package
from recell.formats.trace import View
from recell.formats.untraced_files import stat_untraced
from recell.tracing.environment.late_variables import changed_variables
from recell.tracing.environment.variables import copy_environ, is_session_variable
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording, state, suspend_tracing

_INITIAL_SEARCH_PATH = tuple(sys.path)

# The modules that have replaced a snapshot or a library. No other task can run in this process.
repeated_imports: set[str] = set()


def check_preimported_modules(name: str, imported_names: Iterable[str]) -> None:
    """Load the file that the running task has put in place of the module `name`, if there is one.

    Raises RecellError if the client's import used a variable that the task has changed.
    """
    names = {get_package(name), name, *(f"{name}.{child}" for child in imported_names)}
    names = {item for item in names - checked_module_names if type(sys.modules.get(item)) is ModuleSnapshot}
    if not (names and state.view and is_recording()):
        return
    new_paths = []
    for item in names & preimported_paths.keys():
        with suspend_tracing(), contextlib.suppress(OSError):  # The worker need not see the file.
            if new_path := _find_replacement(item, preimported_paths[item]):
                new_paths.append(new_path)
    if new_paths:
        _import_replacement(name, imported_names, min(names & preimported_paths.keys()), min(new_paths))
    elif changed_variables:
        _check_variables(names - _list_imported_names(), state.view)
    checked_module_names.update(names)


def check_relative_import(name: str, imported_names: Iterable[str], level: int, package: object) -> None:
    statement = resolve_statement(Import(name, tuple(imported_names), level), package)
    if not statement.level:
        check_preimported_modules(statement.module_name, statement.imported_names)


def _check_variables(module_names: set[str], view: View) -> None:
    """The task depends on the absence of each read, so it is not reused once a module starts to make one."""
    environ = copy_environ()
    for variable in sorted(name for name in changed_variables if environ.get(name) != view.environ.get(name)):
        for module_name in sorted(module_names):
            for subject in [variable] if is_session_variable(variable) else [variable, ALL_VARIABLES]:
                add_note(NoteKind.VARIABLE, entry := make_read_entry(module_name, subject))
                if entry in view.environ:
                    raise RecellError(
                        f"The task changed the environment variable {variable} and then imported "
                        f"{module_name}, but the client has made that import with the earlier value. Set "
                        f"{variable} before submitting the task, or move the import out of the task"
                    )


def _list_imported_names() -> set[str]:
    return checked_module_names.union(*(preimported_names.get(name, ()) for name in checked_module_names))


def _import_replacement(name: str, imported_names: Iterable[str], module_name: str, new_path: str) -> None:
    """Import `name` from its files, which include `new_path` in place of the preimported `module_name`."""
    path = preimported_paths[module_name]
    sys.path.append(path.rsplit(os.sep, module_name.count(".") + 1 + path.endswith("/__init__.py"))[0])
    repeated_imports.add(name)
    snapshots = {key: module for key, module in sys.modules.copy().items() if type(module) is ModuleSnapshot}
    replace_modules(dict.fromkeys(snapshots))
    earlier_names = set(sys.modules)
    try:
        importlib.__import__(name, fromlist=tuple(imported_names))
    finally:
        modules = replace_modules(dict.fromkeys(filter(is_local_module, set(sys.modules) - earlier_names)))
        replace_modules(snapshots)
    unchanged_names = set().union(*preimported_names.values()) - _list_imported_names()
    if lost_names := modules.keys() - unchanged_names:
        raise RecellError(
            f"The task wrote or selected {new_path} and then imported {name}. That import would lose "
            f"changes to {min(lost_names)}. Load the file with runpy.run_path instead"
        )
    replace_modules(modules)


def _list_inserted_entries(directory: str) -> list[str]:
    """Return the task's entries of `sys.path` that may precede those of the client in `directory`."""
    defaults = {directory, *_INITIAL_SEARCH_PATH}
    end_index = max((sys.path.index(entry) for entry in defaults if entry in sys.path), default=0)
    prepended = list(takewhile(lambda entry: entry != directory, sys.path))
    return prepended + [entry for entry in sys.path[len(prepended) : end_index] if entry not in defaults]


def _find_replacement(name: str, path: str) -> str | None:
    """Return the file that the task has for module `name`, if the client imported other content from `path`.

    The untraced calls bypass the task's staged writes. An unstaged write changes the real file's signature.
    """
    new_path = path
    entries = _list_inserted_entries(state.view.directory) if state.view else []
    if "." not in name and state.view and (spec := PathFinder.find_spec(name, entries)) and spec.origin:
        # A task's `sys.path` starts with the notebook's directory, even if the client's does not.
        default_spec = PathFinder.find_spec(name, [state.view.directory, *_INITIAL_SEARCH_PATH])
        if not default_spec or default_spec.origin != spec.origin:
            new_path = spec.origin
    is_rewritten = read_signature(path) != initial_signatures.get(path)
    if os.path.samestat(os.stat(new_path), stat_untraced(path)) and not is_rewritten:
        return None
    with open(new_path, "rb") as file:
        return new_path if hash_parts(file.read()) != source_digests.get(path) else None
