"""Gives a restored xarray dataset the open file that its saved original had.

An open file stays readable after its path is removed or replaced. A restored file manager opens its path at
the first read, so it is opened before an operation that may unlink that path. Tasks and native code give no
such notice, so a dataset of few files is opened as soon as it is loaded. A cell that opens another version
all the same fails (dataset_versions.py).
"""

import contextlib
import contextvars
import functools
import os
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from recell.fingerprint.files import get_file_states, get_logical_path
from recell.fingerprint.open_handles import (
    DATASET_FILE_PREFIX,
    closed_managers,
    closed_versions,
    loaded_closed_paths,
    record_closed_files,
    unopened_managers,
)
from recell.notebook.records import Group
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.locations.paths import is_covered
from recell.tracing.scope import is_recording, suspend_tracing

_MANAGER_MODULE = "xarray.backends.file_manager"
_MANAGER_ID_INDEX = 5
_PROGRAM_EVENTS = ("os.forkpty", "os.posix_spawn", "os.system", "subprocess.Popen")
_MAX_EAGER_OPEN_COUNT = 16

# Each is called with the physical paths that are about to be unlinked, or with None if any may be.
unlink_listeners: list[Callable[[set[str] | None], None]] = []
# Each is called before xarray or another program may open a file for writing.
write_listeners: list[Callable[[], None]] = []
# The logical path and the state of each file that a deserialized manager opened. CellRecorder clears it.
opened_versions: set[tuple[str, bytes]] = set()
_deserialized_managers: weakref.WeakSet[Any] = weakref.WeakSet()
_new_managers: weakref.WeakSet[Any] = weakref.WeakSet()  # Those that the running cell has created.
_loaded_managers = contextvars.ContextVar[list[Any]]("loaded_managers")
_real_paths: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()


@functools.cache
def install_dataset_hooks() -> None:
    wrap_permanently(_MANAGER_MODULE, "CachingFileManager.__setstate__", _restore_manager)
    wrap_permanently(_MANAGER_MODULE, "CachingFileManager._acquire_with_cache_info", _acquire_file)
    wrap_function(_MANAGER_MODULE, "CachingFileManager.close", _close_manager)
    wrap_function(_MANAGER_MODULE, "CachingFileManager.__init__", _create_manager)
    set_audit_handler("os.remove", lambda path, dir_fd: _open_before_unlink((path, dir_fd)))
    set_audit_handler("os.rename", _open_before_rename)
    for event in _PROGRAM_EVENTS:
        set_audit_handler(event, _open_before_program)


def reset_dataset_accesses() -> None:
    """Is called before each cell."""
    opened_versions.clear()
    closed_versions.clear()
    _new_managers.clear()


@contextlib.contextmanager
def open_loaded_datasets(group: Group) -> Iterator[None]:
    """Open the files that the original of `group`, which is loaded meanwhile, had open, if they are few."""
    managers, closed_paths = list[Any](), set[str]()
    managers_token, paths_token = _loaded_managers.set(managers), loaded_closed_paths.set(closed_paths)
    try:
        yield
    finally:
        _loaded_managers.reset(managers_token)
        loaded_closed_paths.reset(paths_token)
    closed_managers.update(item for item in managers if item._args[0] in closed_paths)
    for manager in managers if len(managers) <= _MAX_EAGER_OPEN_COUNT else ():
        key = DATASET_FILE_PREFIX + get_logical_path(manager._args[0])
        if any(key in variable.global_names for variable in group.variables.values()):
            _open_manager(manager)
            unopened_managers.add(manager)  # A FileCloser must find it, and the cache may evict it.


@contextlib.contextmanager
def mark_variable_loading() -> Iterator[None]:
    """Treat the managers that are loaded meanwhile as parts of variables, which keep their saved state."""
    token = _loaded_managers.set(_loaded_managers.get([]))
    try:
        yield
    finally:
        _loaded_managers.reset(token)


@contextlib.contextmanager
def close_reopened_files() -> Iterator[None]:
    """Close the files of closed datasets that recell itself reads meanwhile. HDF5 locks an open file."""
    cache = getattr(sys.modules.get(_MANAGER_MODULE), "FILE_CACHE", {})
    earlier_keys = set(cache)
    try:
        yield
    finally:
        if keys := set(cache) - earlier_keys:
            for manager in [item for item in closed_managers if getattr(item, "_key", None) in keys]:
                manager.close()


def _restore_manager(original: Function, manager: Any, state: tuple[Any, ...]) -> None:
    """Only the states that recell encodes have no manager id.

    Unless it is part of a restored variable, or the copy of a live manager, it has never had its file open.
    """
    original(manager, state)
    _new_managers.discard(manager)
    path = manager._args[0] if manager._args else None
    is_local = isinstance(path, str) and os.path.isabs(path)
    if not is_local or manager._mode != "r":
        return
    _deserialized_managers.add(manager)
    if state[_MANAGER_ID_INDEX] is None and (managers := _loaded_managers.get(None)) is not None:
        unopened_managers.add(manager)
        managers.append(manager)
    elif sys.modules[_MANAGER_MODULE].REF_COUNTS.get(manager._key) == 1:
        closed_managers.add(manager)


def _acquire_file(original: Function, manager: Any, *args: Any, **kwargs: Any) -> Any:
    if manager in _deserialized_managers and manager._key not in manager._cache:
        with suspend_tracing():
            opened_versions.add((get_logical_path(manager._args[0]), get_file_states(manager._args[:1])[0]))
    return original(manager, *args, **kwargs)


def _create_manager(original: Function, manager: Any, *args: Any, **kwargs: Any) -> None:
    if kwargs.get("mode") in ("w", "a", "r+"):
        _notify_write_listeners()
    original(manager, *args, **kwargs)
    _new_managers.add(manager)


def _notify_write_listeners() -> None:
    if is_recording():
        with suspend_tracing():
            for listener in write_listeners:
                listener()


def _close_manager(original: Function, manager: Any, *args: Any, **kwargs: Any) -> None:
    original(manager, *args, **kwargs)
    closed_managers.add(manager)
    # The finalizer of each copy of a manager passes needs_lock=False.
    if manager not in _new_managers and kwargs.get("needs_lock", True):
        record_closed_files(manager._args[:1])


def _open_before_rename(source: Any, target: Any, source_dir_fd: int, target_dir_fd: int) -> None:
    _open_before_unlink((source, source_dir_fd), (target, target_dir_fd))


def _open_before_unlink(*entries: tuple[Any, int]) -> None:
    """Each of `entries` is a path and the directory descriptor that it is relative to, or -1."""
    if not ((unopened_managers or unlink_listeners) and is_recording()):
        return
    with suspend_tracing():
        paths = {
            os.path.realpath(os.path.join("" if dir_fd < 0 else f"/proc/self/fd/{dir_fd}", os.fsdecode(path)))
            for path, dir_fd in entries
        }
        for listener in unlink_listeners:
            listener(paths)
        for manager in list(unopened_managers):
            if is_covered(_resolve_path(manager), paths):
                _open_manager(manager)


def _resolve_path(manager: Any) -> str:
    """Resolve each path once, because a cell may remove thousands of files."""
    if manager not in _real_paths:
        _real_paths[manager] = os.path.realpath(manager._args[0])
    return _real_paths[manager]


def _open_before_program(*arguments: Any) -> None:
    _notify_write_listeners()
    if is_recording():
        with suspend_tracing():
            for listener in unlink_listeners:
                listener(None)
            for manager in list(unopened_managers):
                _open_manager(manager)


def _open_manager(manager: Any) -> None:
    unopened_managers.discard(manager)
    if manager not in closed_managers:
        with contextlib.suppress(Exception):  # The first read raises it again.
            manager.acquire()
