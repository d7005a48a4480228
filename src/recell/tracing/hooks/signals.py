"""Retries file operations that a signal interrupts while they wait for the supervisor.

Untraced, these calls never fail with EINTR, so Python does not retry them, and `os.path.exists` and
`glob` take the failure for absence. The wrappers are installed only once work sets a signal handler.
"""

import contextlib
import functools
import signal
from typing import Any

from recell.tracing.hooks.patching import Function, wrap_function

_UNRETRIED_FUNCTIONS = (
    *("stat", "lstat", "listdir", "scandir", "readlink", "getcwd", "chdir"),
    *("mkdir", "rmdir", "unlink", "remove", "rename", "replace", "link", "chmod", "utime"),
)


def install_signal_hooks() -> None:
    wrap_function("signal", "signal", _set_handler)


def _set_handler(original: Function, signalnum: int, handler: Any) -> Any:
    if callable(handler) and signalnum != signal.SIGINT:
        _install_retries()
    return original(signalnum, handler)


@functools.cache
def _install_retries() -> None:
    for name in _UNRETRIED_FUNCTIONS:
        wrap_function("os", name, _retry_call)


def _retry_call(original: Function, /, *args: Any, **kwargs: Any) -> Any:
    while True:
        with contextlib.suppress(InterruptedError):
            return original(*args, **kwargs)
