"""Observes, in a task, the use of locks and `memory://` files, which Dask's threads would share.

A task has a copy of each lock, and its own memory. Its writes are staged, so even a lock that did exclude
other tasks would not show them what it protects.
"""

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from typing import Any

from recell.formats.module_names import get_package
from recell.libraries.patching import Function, patch_function
from recell.tracing.scope import is_recording

# These take locks to protect libraries that are not thread-safe, which needs no exclusion between processes.
_READER_PACKAGES = ("dask", "rioxarray", "xarray")

_listeners: list[Callable[[], None]] = []


@contextlib.contextmanager
def observe_resources(listener: Callable[[], None]) -> Iterator[None]:
    """Call `listener` before the body takes a lock or opens the memory file system."""
    _install_hooks()
    _listeners.append(listener)
    try:
        yield
    finally:
        _listeners.remove(listener)


@functools.cache
def _install_hooks() -> None:
    """A change of a library would end the task's process, so that each call would need a new one."""
    from recell.execution.child.library_changes import exclude_changes

    sys.addaudithook(_audit_file_lock)
    with exclude_changes():
        patch_function("fsspec.spec", "_Cached.__call__", _create_file_system)
        for module in ("dask.utils", "xarray.backends.locks"):
            for method in ("acquire", "__enter__"):
                patch_function(module, f"SerializableLock.{method}", _acquire_lock)


def _report_use() -> None:
    if _listeners and is_recording():
        _listeners[-1]()


def _audit_file_lock(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("fcntl.flock", "fcntl.lockf"):
        _report_use()


def _create_file_system(original: Function, cls: Any, /, *arguments: Any, **options: Any) -> Any:
    if cls.protocol == "memory":
        _report_use()
    return original(cls, *arguments, **options)


def _acquire_lock(original: Function, /, *arguments: Any, **options: Any) -> Any:
    frame: Any = sys._getframe(1)
    while frame.f_globals.get("__name__") == patch_function.__module__:
        frame = frame.f_back
    if get_package(frame.f_globals.get("__name__")) not in _READER_PACKAGES:
        _report_use()
    return original(*arguments, **options)
