"""Denying file writes while a saved value is loaded on trial.

Some classes open their file again when they are unpickled, in the mode of the first time, which truncates it.
"""

import contextlib
import contextvars
import functools
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

NativeGuard = Callable[[list[str]], contextlib.AbstractContextManager[Any]]

_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
# The audit events, besides `open`, that change a file or start a program that can.
_WRITE_EVENTS = frozenset(
    {"os.chmod", "os.chown", "os.link", "os.remove", "os.rename", "os.rmdir", "os.symlink", "os.truncate"}
    | {"os.utime", "os.posix_spawn", "os.system", "subprocess.Popen"}
)

# A context variable also reaches the coroutines that a library hands to its I/O thread.
_attempts: contextvars.ContextVar[list[str] | None] = contextvars.ContextVar("write_attempts", default=None)
# A callback can outlive the trial with a copy of its context, so only the lists in here are in force.
_active_ids: set[int] = set()
_native_guard: NativeGuard = contextlib.nullcontext


def set_native_guard(guard: NativeGuard) -> None:
    """Install the tracer's context that also denies the writes of native code, and adds them to a list."""
    global _native_guard
    _native_guard = guard


@contextlib.contextmanager
def deny_writes() -> Iterator[list[str]]:
    """Make the writes of this context raise PermissionError. Yield a list that collects their paths."""
    _install_audit_hook()
    attempts: list[str] = []
    token = _attempts.set(attempts)
    _active_ids.add(id(attempts))
    previous_setting, sys.dont_write_bytecode = sys.dont_write_bytecode, True  # Loading may import modules.
    try:
        with _native_guard(attempts):
            yield attempts
    finally:
        sys.dont_write_bytecode = previous_setting
        _active_ids.remove(id(attempts))
        _attempts.reset(token)


@functools.cache
def _install_audit_hook() -> None:
    sys.addaudithook(_check_event)


def _check_event(event: str, arguments: tuple[Any, ...]) -> None:
    if _active_ids and _is_write(event, arguments) and id(attempts := _attempts.get()) in _active_ids:
        target = str(arguments[0])
        if attempts is not None:
            attempts.append(target)
        raise PermissionError(f"Loading a saved value must not write to {target}")


def _is_write(event: str, arguments: tuple[Any, ...]) -> bool:
    if event == "open":
        return (
            bool(arguments[2] & _WRITE_FLAGS) and type(arguments[0]) is not int and arguments[0] != os.devnull
        )
    return not os.path.isdir(arguments[0]) if event == "os.mkdir" else event in _WRITE_EVENTS
