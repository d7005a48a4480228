"""Rejects a task's import of a module that the client imported for it, if the task has replaced that."""

import contextlib
import os
import sys
from collections.abc import Iterable
from importlib.machinery import PathFinder
from itertools import takewhile

from recell.fingerprint.modules import ModuleSnapshot, checked_module_names, preimported_paths
from recell.formats.errors import RecellError
from recell.formats.module_names import get_package
from recell.formats.untraced_files import read_directly, stat_untraced
from recell.tracing.scope import is_recording, state, suspend_tracing

_INITIAL_SEARCH_PATH = tuple(sys.path)


def check_preimported_modules(name: str, imported_names: Iterable[str]) -> None:
    """Raise RecellError if the running task has changed what an import statement would load."""
    for item in {
        get_package(name),
        name,
        *(f"{name}.{child}" for child in imported_names),
    } - checked_module_names:
        path = preimported_paths.get(item)
        if path and type(sys.modules.get(item)) is ModuleSnapshot and is_recording():
            with suspend_tracing(), contextlib.suppress(OSError):  # The worker need not see the file.
                if new_path := _find_replacement(item, path):
                    raise RecellError(
                        f"The task wrote or selected {new_path} and then imported {item}, but the client had "
                        f"already imported {path} for it. Load the file with runpy.run_path instead"
                    )
            checked_module_names.add(item)


def _find_replacement(name: str, path: str) -> str | None:
    """Return the file that the task has for module `name`, if its content differs from that at `path`.

    The untraced calls bypass the task's staged writes.
    """
    new_path = path
    prepended = list(takewhile(lambda entry: state.view and entry != state.view.directory, sys.path))
    if "." not in name and state.view and (spec := PathFinder.find_spec(name, prepended)) and spec.origin:
        # A task's `sys.path` starts with the notebook's directory, even if the client's does not.
        default_spec = PathFinder.find_spec(name, [state.view.directory, *_INITIAL_SEARCH_PATH])
        if not default_spec or default_spec.origin != spec.origin:
            new_path = spec.origin
    if os.path.samestat(os.stat(new_path), stat_untraced(path)):
        return None
    with open(new_path, "rb") as file:
        return new_path if file.read() != read_directly(path) else None
