"""Retries file operations that a signal interrupts while they wait for the supervisor.

Untraced, these calls never fail with EINTR, so Python does not retry them, and `os.path.exists` and
`glob` take the failure for absence. The wrappers are installed only once work sets a signal handler.
Native code cannot be made to retry, and the supervisor never receives an interrupted call. So work is
volatile if a handler that lacks SA_RESTART runs during it.
"""

import contextlib
import ctypes
import errno
import functools
import os
import signal
import sys
from collections.abc import Callable
from dataclasses import dataclass
from types import FrameType
from typing import Any

from recell.formats.system_calls import libc
from recell.tracing.hooks.faults import install_exit_status_hooks, record_handled_signal
from recell.tracing.hooks.interval_timers import RestartingTimers, ignore_signal
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.scope import mark_volatile, state

_UNRETRIED_FUNCTIONS = (
    *("stat", "lstat", "listdir", "scandir", "readlink", "getcwd", "chdir"),
    *(
        "mkdir",
        "rmdir",
        "unlink",
        "remove",
        "rename",
        "replace",
        "link",
        "chmod",
        "fchmod",
        "fchown",
        "utime",
    ),
)
_timers = RestartingTimers()
# The signals whose handlers have SA_RESTART.
_restarting_signals: set[int] = set()


@dataclass(frozen=True)
class _ObservedHandler:
    handler: Callable[[int, FrameType | None], object]

    def __call__(self, signal_number: int, frame: FrameType | None) -> None:
        if state.has_interruptible_calls and signal_number not in _restarting_signals:
            name = signal.strsignal(signal_number)
            mark_volatile(
                f"handled signal {signal_number} ({name}), which can fail a file operation of native code"
            )
        record_handled_signal(signal_number)
        self.handler(signal_number, frame)


def install_signal_hooks() -> None:
    wrap_permanently("signal", "signal", _set_handler)
    wrap_permanently("signal", "getsignal", lambda original, signalnum: _unwrap_handler(original(signalnum)))
    wrap_permanently("signal", "siginterrupt", _set_restart_flag)
    if sys.platform == "linux":
        wrap_function("signal", "setitimer", _timers.set_timer)
    install_exit_status_hooks()


def _set_handler(original: Function, signalnum: int, handler: Any) -> Any:
    if state.view is not None and callable(handler) and signalnum != signal.SIGINT:
        _install_retries()
        handler = handler if handler is ignore_signal else _ObservedHandler(handler)
    previous_handler = original(signalnum, handler)
    _restarting_signals.discard(signalnum)
    _timers.restore_flags()
    return _unwrap_handler(previous_handler)


def _unwrap_handler(handler: Any) -> Any:
    return handler.handler if isinstance(handler, _ObservedHandler) else handler


def _set_restart_flag(original: Function, signalnum: int, flag: bool, /) -> None:
    original(signalnum, flag)
    (_restarting_signals.discard if flag else _restarting_signals.add)(signalnum)


@functools.cache
def _install_retries() -> None:
    for name in _UNRETRIED_FUNCTIONS:
        wrap_function("os", name, _retry_call)
    wrap_function("os", "access", _confirm_denial)


def _confirm_denial(original: Function, /, path: Any, mode: int, **options: Any) -> bool:
    """`os.access` returns False for every error. The C function also says which error it was."""
    if (is_allowed := original(path, mode, **options)) or options:
        return bool(is_allowed)
    while libc.access(os.fsencode(path), mode):
        if ctypes.get_errno() != errno.EINTR:
            return False
    return True


def _retry_call(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    while True:
        with contextlib.suppress(InterruptedError):
            return original(*args, **kwargs)
