"""Extends `fingerprint.write_guard` to native code, which raises no audit events.

The guarded thread sets its mode to READ_ONLY. The supervisor then fails its writes, and reports them by
changing that mode to WRITE_DENIED.
"""

import contextlib
import os
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING

from recell.tracing.scope import Mode, ThreadMode, state

if TYPE_CHECKING:
    from recell.tracing.seccomp.call import Call

_WRITE_FLAGS = os.O_ACCMODE | os.O_CREAT | os.O_TRUNC
_WRITE_OPERATIONS = frozenset({"chmod", "create", "link", "rename", "rmdir", "symlink", "truncate", "unlink"})


def is_write(call: "Call") -> bool:
    operation = call.syscall.operation
    return bool(call.options[0] & _WRITE_FLAGS) if operation == "open" else operation in _WRITE_OPERATIONS


@contextlib.contextmanager
def deny_native_writes(attempts: list[str]) -> Iterator[None]:
    with ThreadMode(Mode.READ_ONLY):
        try:
            yield
        finally:
            modes = state.thread_modes
            if modes is not None and modes[threading.get_native_id()] == Mode.WRITE_DENIED:
                attempts.append("a file, through native code")
