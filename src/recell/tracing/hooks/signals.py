"""Retries file operations that a signal interrupts while they wait for the supervisor.

Untraced, these calls never fail with EINTR, so Python does not retry them, and `os.path.exists` and
`glob` take the failure for absence. The wrappers are installed only once work sets a signal handler.
"""

import contextlib
import ctypes
import errno
import functools
import os
import signal
import sys
from typing import Any

from recell.formats.system_calls import libc
from recell.tracing.hooks.faults import install_exit_status_hooks
from recell.tracing.hooks.interval_timers import RestartingTimers
from recell.tracing.hooks.patching import Function, wrap_function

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


def install_signal_hooks() -> None:
    wrap_function("signal", "signal", _set_handler)
    if sys.platform == "linux":
        wrap_function("signal", "setitimer", _timers.set_timer)
    install_exit_status_hooks()


def _set_handler(original: Function, signalnum: int, handler: Any) -> Any:
    if callable(handler) and signalnum != signal.SIGINT:
        _install_retries()
    previous_handler = original(signalnum, handler)
    _timers.restore_flags()
    return previous_handler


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
