"""Hooks on the functions that search for paths or make them absolute."""

import fnmatch
import functools
import os
import re
import sys
from collections.abc import Iterable, Iterator
from types import FrameType
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.packages import is_audited
from recell.tracing.files.states import TEMPORARY_PREFIX, read_link
from recell.tracing.hooks.callers import find_caller, find_user_frame, is_library_import, is_user_call
from recell.tracing.hooks.patching import Function, call_untraced, wrap_function, wrap_permanently
from recell.tracing.locations.path_origins import DIRECTORY_ONLY, LITERAL, find_origin
from recell.tracing.locations.paths import (
    HOME_ROOT,
    NOTEBOOK_ROOT,
    find_named_ancestors,
    is_notebook_relative,
    iterate_ancestors,
)
from recell.tracing.observations.identity import DIRECTORY_NAME
from recell.tracing.recording.access_log import Note, NoteKind
from recell.tracing.scope import (
    Mode,
    ThreadMode,
    add_note,
    add_path_note,
    is_recording,
    make_absolute,
    state,
    suspend_tracing,
)

GETCWD_EVENT = "recell.getcwd"
_PATHLIB_MODULES = frozenset({"pathlib", "pathlib._local", "pathlib._abc"})
_PATH_MODULES = _PATHLIB_MODULES | {"posixpath"}


def install_path_hooks() -> None:
    wrap_function("glob", "_glob1", _match_names)
    wrap_function("pathlib", "Path.glob", _match_paths)
    wrap_function("sqlite3", "connect", _connect_database)
    wrap_permanently("os", "getcwd", _get_working_directory)
    wrap_function("posixpath", "abspath", _join_working_directory)
    wrap_function("posixpath", "realpath", _resolve_links)
    wrap_function("pathlib", "Path.resolve", _resolve_path)
    wrap_function("posixpath", "relpath", call_untraced)
    wrap_function("pathlib", "Path.absolute", _join_working_directory)
    wrap_function("posixpath", "expanduser", _expand_home)
    wrap_function("pathlib", "Path.expanduser", _expand_home)
    wrap_function("fsspec.implementations.local", "make_path_posix", _make_fsspec_path_absolute)


def _match_names(
    original: Function, directory: Any, pattern: Any, dir_fd: Any, *args: Any, **kwargs: Any
) -> Any:
    if dir_fd is not None or not is_recording() or _matches_assumed_entry(directory, pattern):
        return original(directory, pattern, dir_fd, *args, **kwargs)
    _record_glob(directory, pattern)
    return _hide_files_in_transit(call_untraced(original, directory, pattern, dir_fd, *args, **kwargs))


def _match_paths(original: Function, directory: Any, pattern: Any, **kwargs: Any) -> Iterator[Any]:
    is_simple = isinstance(pattern, str) and "*" in pattern and "/" not in pattern and "**" not in pattern
    if kwargs or not is_simple or not is_recording() or _matches_assumed_entry(directory, pattern):
        yield from original(directory, pattern, **kwargs)
    else:
        _record_glob(directory, pattern)
        yield from call_untraced(lambda: _hide_files_in_transit(original(directory, pattern)))


def _matches_assumed_entry(directory: Any, pattern: Any) -> bool:
    """The supervisor shows such an entry only in the listings that it records."""
    if not (state.view and state.view.assumed_entries):
        return False
    names = state.view.assumed_entries.get(os.path.normpath(make_absolute(directory)), ())
    return bool(fnmatch.filter(names, os.fsdecode(pattern)))


def _hide_files_in_transit(paths: Iterable[Any]) -> list[Any]:
    """The supervisor hides them only from the listings that it records."""
    return [path for path in paths if TEMPORARY_PREFIX not in os.fsdecode(path)]


def _record_glob(directory: Any, pattern: Any) -> None:
    """Depend on the matching names only, not on the whole listing."""
    _anchor_relative_path(directory)
    add_path_note(NoteKind.GLOB, directory, os.fsdecode(pattern))


def _get_working_directory(original: Function) -> Any:
    sys.audit(GETCWD_EVENT)
    if is_recording():
        add_note(NoteKind.WORKING_DIRECTORY)
        if is_user_call(_PATHLIB_MODULES):
            add_note(NoteKind.LOCATION)
        else:
            _note_library_path()
    return original()


def _note_library_path() -> None:
    """Search the outputs for the notebook's directory if an unaudited library has learned it."""
    module_name, is_library = find_caller()
    if (
        state.view
        and module_name
        and is_library
        and not (is_audited(get_package(module_name)) or is_library_import())
    ):
        add_note(NoteKind.ABSOLUTE_PATH, state.view.directory)


def _make_path_absolute(original: Function, *args: Any, **kwargs: Any) -> Any:
    result = original(*args, **kwargs)
    if not args or not is_recording():
        return result
    given_path, path = os.path.normpath(os.fsdecode(args[0])), os.path.normpath(os.fsdecode(result))
    if os.path.isabs(given_path):
        _record_origin(path, state.path_origins.get(given_path) or _find_parent_origin(given_path))
        return result
    _anchor_relative_path(given_path)
    is_ancestor = os.path.basename(given_path) in (".", "..")
    if is_ancestor:
        add_note(NoteKind.WORKING_DIRECTORY)
    elif (state.view and path == f"{state.view.directory}/{given_path}") or _is_relative_to_notebook():
        _record_origin(path, NOTEBOOK_ROOT)
    if frame := find_user_frame(_PATH_MODULES):
        # Any path derived from the result has the name of the directory that the leading ".." reach.
        base = os.path.normpath(make_absolute("../" * given_path.split("/").count("..")))
        if is_ancestor or _may_use_text(frame):
            add_note(NoteKind.LOCATION)
        else:
            add_note(NoteKind.ABSOLUTE_PATH, os.path.basename(base))
    else:
        _note_library_path()
    return result


def _may_use_text(frame: FrameType) -> bool:
    """Return whether the result of the call in `frame` may not only locate files. Repeats give False."""
    from recell.fingerprint.path_flow import is_locator_call

    marker = Note(NoteKind.ABSOLUTE_PATH, f"{hash(frame.f_code)} {frame.f_lasti}", "call")
    if marker in state.sent_notes:
        return False
    state.sent_notes.add(marker)
    return not is_locator_call(frame)


def _resolve_links(original: Function, filename: Any, **kwargs: Any) -> Any:
    """User code depends on which components of `filename` are links, and if `strict`, on their existence."""
    is_observed = is_recording() and is_user_call(_PATH_MODULES)
    if is_observed:
        record_links(os.fsdecode(filename), set())
    with ThreadMode(Mode.IGNORE_PROBES if is_observed and not kwargs.get("strict") else Mode.RECORD):
        return _make_path_absolute(original, filename, **kwargs)


def _resolve_path(original: Function, path: Any, strict: bool = False) -> Any:
    """Before Python 3.13, this also probes its result, only to detect a loop of links."""
    ignores_probes = not strict and is_recording() and is_user_call(_PATH_MODULES)
    with ThreadMode(Mode.IGNORE_PROBES if ignores_probes else Mode.RECORD):
        return original(path, strict)


def record_links(path: str, visited_links: set[str]) -> None:
    """Record whether each component of `path` is a link, and likewise for the target of each link."""
    components = path.split("/")
    for index, name in enumerate(components):
        if name in ("", ".", ".."):
            continue
        prefix = "/".join(components[: index + 1])
        add_path_note(NoteKind.LINK, prefix)
        with suspend_tracing():
            target = os.fsdecode(read_link(prefix))
            link = target and os.path.join(os.path.realpath(os.path.dirname(prefix)), name)
        if link and link not in visited_links:
            visited_links.add(link)
            record_links(os.path.join(os.path.dirname(prefix), target), visited_links)


def _join_working_directory(original: Function, path: Any) -> Any:
    return _make_path_absolute(functools.partial(call_untraced, original), path)


def _make_fsspec_path_absolute(original: Function, path: Any) -> Any:
    is_plain = isinstance(path, str | os.PathLike) and not os.fspath(path).startswith("~")
    return _join_working_directory(original, path) if is_plain else original(path)


def _connect_database(original: Function, database: Any, *args: Any, **kwargs: Any) -> Any:
    """SQLite makes the path absolute in C."""
    for suffix in ("", "-journal", "-shm", "-wal"):
        if not os.path.isabs(database) and _is_relative_to_notebook():
            _record_origin(os.path.normpath(make_absolute(database)) + suffix, NOTEBOOK_ROOT)
    return original(database, *args, **kwargs)


def _find_parent_origin(path: str) -> str:
    return find_origin(os.path.dirname(path) + "/*") or LITERAL


def _record_origin(path: str, origin: str) -> None:
    """Record the origin of `path` and, if it is a pattern, of its matches and the directories searched."""
    if state.path_origins.get(path) == origin:
        return
    state.path_origins[path] = origin
    directory = _strip_pattern(path)
    if origin and directory != path:
        import glob

        with suspend_tracing():
            state.path_origins.update(dict.fromkeys(glob.glob(path, recursive=True), origin))
            for parent in iterate_ancestors(path):
                for match in glob.glob(parent, recursive=True) if parent.startswith(directory) else ():
                    state.path_origins[match.rstrip("/") + DIRECTORY_ONLY] = origin
    if {origin, state.value_origins.get(path)} == {LITERAL, NOTEBOOK_ROOT} and not state.has_module_location:
        # A value names this file in the other way, which is the same file only in this directory.
        add_note(NoteKind.LOCATION)


def _is_relative_to_notebook() -> bool:
    view = state.view
    return view is not None and is_notebook_relative(
        make_absolute("").rstrip("/"), view.directory + "/", view.working_directory
    )


def _anchor_relative_path(path: Any) -> None:
    """Keep a path such as "../data" relative to the notebook, although it is opened as an absolute one."""
    path = os.fsdecode(path)
    if ".." in path and _is_relative_to_notebook():
        add_note(NoteKind.ANCHOR, make_absolute(_strip_pattern(path)), NOTEBOOK_ROOT)
    if (view := state.view) and (".." in path or view.directory.startswith(view.working_directory + "/")):
        for ancestor in find_named_ancestors(path, make_absolute(""), view.directory):
            add_note(NoteKind.IDENTITY, DIRECTORY_NAME + ancestor)


def _expand_home(original: Function, path: Any) -> Any:
    if not os.fsdecode(path).rstrip("/").startswith("~/") or not is_recording():
        return original(path)
    result = original(path)
    add_note(NoteKind.ANCHOR, _strip_pattern(os.fsdecode(result)), HOME_ROOT)
    _record_origin(os.path.normpath(os.fsdecode(result)), HOME_ROOT)
    return result


def _strip_pattern(path: str) -> str:
    """Return the part of `path` before its first component with a wildcard."""
    return re.sub(r"/[^/]*[*?\[].*", "", path)
