"""Hooks on the functions that search for paths or make them absolute."""

import functools
import os
import re
from collections.abc import Iterator
from typing import Any

from recell.tracing.access_log import NoteKind
from recell.tracing.hooks.callers import is_user_call
from recell.tracing.hooks.patching import Function, call_untraced, wrap_function
from recell.tracing.paths import HOME_ROOT, NOTEBOOK_ROOT
from recell.tracing.scope import add_note, is_recording, make_absolute, mark_volatile, state

_PATHLIB_MODULES = frozenset({"pathlib", "pathlib._local", "pathlib._abc"})
_PATH_MODULES = _PATHLIB_MODULES | {"posixpath"}


def install_path_hooks() -> None:
    wrap_function("glob", "_glob1", _match_names)
    wrap_function("pathlib", "Path.glob", _match_paths)
    wrap_function("os", "getcwd", _get_working_directory)
    wrap_function("posixpath", "abspath", _make_path_absolute)
    wrap_function("posixpath", "realpath", _make_path_absolute)
    wrap_function("posixpath", "relpath", call_untraced)
    wrap_function("pathlib", "Path.absolute", _make_pathlib_path_absolute)
    wrap_function("posixpath", "expanduser", _expand_home)
    wrap_function("pathlib", "Path.expanduser", _expand_home)
    for name in ("getmtime", "getctime", "getatime"):
        wrap_function("posixpath", name, _get_timestamp)


def _match_names(
    original: Function, directory: Any, pattern: Any, dir_fd: Any, *args: Any, **kwargs: Any
) -> Any:
    if dir_fd is not None or not is_recording():
        return original(directory, pattern, dir_fd, *args, **kwargs)
    _record_glob(directory, pattern)
    return call_untraced(original, directory, pattern, dir_fd, *args, **kwargs)


def _match_paths(original: Function, directory: Any, pattern: Any, **kwargs: Any) -> Iterator[Any]:
    is_simple = isinstance(pattern, str) and "*" in pattern and "/" not in pattern and "**" not in pattern
    if kwargs or not is_simple or not is_recording():
        yield from original(directory, pattern, **kwargs)
    else:
        _record_glob(directory, pattern)
        yield from call_untraced(lambda: list(original(directory, pattern)))


def _record_glob(directory: Any, pattern: Any) -> None:
    """Depend on the matching names only, not on the whole listing."""
    _anchor_relative_path(directory)
    add_note(NoteKind.GLOB, make_absolute(directory), os.fsdecode(pattern))


def _get_working_directory(original: Function) -> Any:
    if is_recording() and is_user_call(_PATHLIB_MODULES):
        add_note(NoteKind.LOCATION)
    return original()


def _make_path_absolute(original: Function, *args: Any, **kwargs: Any) -> Any:
    result = original(*args, **kwargs)
    if args and not os.path.isabs(args[0]) and is_recording():
        _anchor_relative_path(args[0])
        is_ancestor = os.path.basename(os.path.normpath(os.fsdecode(args[0]))) in (".", "..")
        if not is_ancestor:
            state.derived_paths.add(os.fsdecode(result))
        if is_user_call(_PATH_MODULES):
            add_note(NoteKind.LOCATION if is_ancestor else NoteKind.ABSOLUTE_PATH)
    return result


def _make_pathlib_path_absolute(original: Function, path: Any) -> Any:
    return _make_path_absolute(functools.partial(call_untraced, original), path)


def _anchor_relative_path(path: Any) -> None:
    """Keep a path such as "../data" relative to the notebook, although it is opened as an absolute one."""
    path = os.fsdecode(path)
    if ".." in path and state.view and make_absolute(path).startswith(state.view.directory + "/"):
        add_note(NoteKind.ANCHOR, make_absolute(_strip_pattern(path)), NOTEBOOK_ROOT)


def _expand_home(original: Function, path: Any) -> Any:
    if not os.fsdecode(path).rstrip("/").startswith("~/") or not is_recording():
        return original(path)
    result = original(path)
    add_note(NoteKind.ANCHOR, _strip_pattern(os.fsdecode(result)), HOME_ROOT)
    return result


def _strip_pattern(path: str) -> str:
    """Return the part of `path` before its first component with a wildcard."""
    return re.sub(r"/[^/]*[*?\[].*", "", path)


def _get_timestamp(original: Function, filename: Any) -> Any:
    if is_recording() and is_user_call(()):
        mark_volatile(f"read a timestamp of {filename}")
    return original(filename)
