"""Detects the errors of a faulty disk or mount, also if the task catches them (journal/sick-workers.md)."""

import contextlib
import ctypes
import errno
import os
import sys

from recell.formats.file_content import hash_file
from recell.formats.module_names import get_package
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.tracing.scope import is_recording, mark_volatile

DEVICE_ERROR_NUMBERS = (errno.EIO, errno.ESTALE)
_MAX_STATE_WORD_COUNT = 2**14
# s3fs raises EIO for a server's error. The others take that of a pseudo-terminal for the end of its output.
_EXEMPT_PACKAGES = frozenset({"pexpect", "pty", "ptyprocess", "s3fs", "sh"})


class _ErrorNumberKey:
    """Collides with `error_number` in a dictionary, and so observes each lookup without matching it."""

    def __init__(self, error_number: int) -> None:
        self._error_number = error_number

    def __hash__(self) -> int:
        return hash(self._error_number)

    def __eq__(self, other: object) -> bool:
        if type(other) is int and is_recording():
            caller = sys._getframe().f_back
            if not (caller and get_package(caller.f_globals.get("__name__")) in _EXEMPT_PACKAGES):
                mark_volatile(_describe_error(self._error_number), VolatileKind.DEVICE_ERROR)
        return False


def install_device_error_hook() -> None:
    """CPython looks up the errno of each new OSError in a table of subclasses."""
    _find_subclass_table().update(dict.fromkeys(map(_ErrorNumberKey, DEVICE_ERROR_NUMBERS), OSError))


def _find_subclass_table() -> dict[object, type]:
    """Return `errnomap`, which is 3 words before `ExceptionGroup` in the interpreter's `_Py_exc_state`.

    The garbage collector does not track it. Reading through /proc makes a wrong address an OSError.
    """
    get_state = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyInterpreterState_Get", ctypes.pythonapi))
    with contextlib.suppress(OSError, ValueError, OverflowError), open("/proc/self/mem", "rb", 0) as memory:

        def read_words(address: int, word_count: int) -> list[int]:
            data = os.pread(memory.fileno(), word_count * ctypes.sizeof(ctypes.c_void_p), address)
            return memoryview(data).cast("P").tolist()

        words = read_words(get_state(), _MAX_STATE_WORD_COUNT)
        address = words[words.index(id(ExceptionGroup)) - 3]
        if read_words(address, 2)[1] == id(dict):
            table: dict[object, type] = ctypes.cast(address, ctypes.py_object).value
            if table.get(errno.ENOENT) is FileNotFoundError:
                return table
    return {}


def find_device_errors(paths: list[str]) -> list[VolatileReason]:
    """Read `paths` again, because a program or a native library does not report its errno."""
    reasons = []
    for path in paths:
        try:
            hash_file(path)
        except OSError as error:
            if error.errno in DEVICE_ERROR_NUMBERS:
                description = f"{_describe_error(error.errno)} of {path}"
                reasons.append(VolatileReason(description, VolatileKind.DEVICE_ERROR))
    return reasons


def _describe_error(error_number: int) -> str:
    return f"{errno.errorcode[error_number]} ({os.strerror(error_number)})"
