"""Detects the errors of a faulty device or an exhausted resource, also if the work catches them.

journal/sick-workers.md and journal/interrupted-work.md compare the mechanisms.
"""

import contextlib
import ctypes
import errno
import functools
import gc
import os
import sys
import traceback
from typing import Any

from recell.formats.module_names import get_package
from recell.formats.volatility import VolatileKind
from recell.tracing.hooks.faults import record_resource_error
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.scope import is_recording, mark_volatile

DEVICE_ERROR_NUMBERS = (errno.EIO, errno.ESTALE)
_RESOURCE_ERROR_NUMBERS = (errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC)
_BLOCK_WORD_COUNT = 2**14
# In `PyException_HEAD`, `notes` follows `dict` and `args`.
_NOTES_OFFSET = MemoryError.__dictoffset__ + 2 * ctypes.sizeof(ctypes.c_void_p)
# s3fs raises EIO for a server's error. The others take that of a pseudo-terminal for the end of its output.
_EXEMPT_PACKAGES = frozenset({"pexpect", "pty", "ptyprocess", "s3fs", "sh"})
# At a limit on processes, these raise errors that are normal elsewhere: EAGAIN, or RuntimeError for a thread.
_START_FUNCTIONS = {
    "_posixsubprocess": ("fork_exec",),
    "_thread": ("start_new_thread",),
    "os": ("fork", "forkpty", "posix_spawn", "posix_spawnp"),
    "subprocess": ("_fork_exec",),
    "threading": ("_start_joinable_thread", "_start_new_thread"),
}
# Subclasses of MemoryError do not use its free list.
_MEMORY_ERROR_CLASSES = {
    "numpy._core._exceptions": "_ArrayMemoryError",
    "numpy.core._exceptions": "_ArrayMemoryError",
    "pyarrow.lib": "ArrowMemoryError",
}

_add_reference = ctypes.PYFUNCTYPE(None, ctypes.py_object)(("Py_IncRef", ctypes.pythonapi))


class _ErrorNumberKey:
    """Collides with `error_number` in a dictionary, and so observes each lookup without matching it."""

    def __init__(self, error_number: int) -> None:
        self._error_number = error_number

    def __hash__(self) -> int:
        return hash(self._error_number)

    def __eq__(self, other: object) -> bool:
        if type(other) is int and is_recording():
            if self._error_number in _RESOURCE_ERROR_NUMBERS:
                record_resource_error(os.strerror(self._error_number))
            elif _find_calling_package() not in _EXEMPT_PACKAGES:
                mark_volatile(describe_error(self._error_number), VolatileKind.DEVICE_ERROR)
        return False


def _find_calling_package() -> str:
    """The frames of recell are those of its hooks."""
    packages = (
        get_package(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe())
    )
    return next((package for package in packages if package != "recell"), "")


class _MemoryErrorCounter:
    """CPython takes each MemoryError from the top of a free list, and clears it when it returns there.

    The top entry gets a marker in its unused field `notes`. If it still has that, nothing has taken it.
    """

    def __init__(self) -> None:
        self._count = 0
        self._marker = object()

    def get_count(self) -> int:
        """Return a number that has grown if a MemoryError was created since the previous call."""
        error = MemoryError()
        if self._marker not in gc.get_referents(error):
            self._count, self._marker = self._count + 1, object()
        field = ctypes.c_void_p.from_address(id(error) + _NOTES_OFFSET)
        del error
        _add_reference(self._marker)
        field.value = id(self._marker)
        return self._count


memory_errors = _MemoryErrorCounter()


def install_error_hooks() -> None:
    """CPython looks up the errno of each new OSError in a table of subclasses."""
    numbers = (*DEVICE_ERROR_NUMBERS, *_RESOURCE_ERROR_NUMBERS)
    _find_subclass_table().update(dict.fromkeys(map(_ErrorNumberKey, numbers), OSError))
    for module_name, names in _START_FUNCTIONS.items():
        for name in names:
            wrap_function(module_name, name, _start_thread_or_process)
    for module_name, name in _MEMORY_ERROR_CLASSES.items():
        wrap_function(module_name, f"{name}.__init__", _initialize_memory_error)


def check_error_detection() -> None:
    """Raise OSError if `install_error_hooks` cannot observe errors, so that no work may be saved."""
    if not _find_subclass_table():
        raise OSError(f"caught errors cannot be observed in Python {sys.version.split()[0]}")


def _initialize_memory_error(original: Function, /, *arguments: Any, **keywords: Any) -> None:
    original(*arguments, **keywords)
    record_resource_error("memory")


def _start_thread_or_process(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    try:
        return original(*arguments, **keywords)
    except (BlockingIOError, RuntimeError):
        record_resource_error("threads or processes")
        raise


@functools.cache
def _find_subclass_table() -> dict[object, type]:
    """Return `errnomap`, which is 3 words before `ExceptionGroup` in the interpreter's `_Py_exc_state`.

    The garbage collector does not track it. Reading through /proc makes a wrong address an OSError.
    """
    get_state = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyInterpreterState_Get", ctypes.pythonapi))
    with contextlib.suppress(OSError, ValueError, OverflowError), open("/proc/self/mem", "rb", 0) as memory:

        def read_words(address: int, word_count: int) -> list[int]:
            data = os.pread(memory.fileno(), word_count * ctypes.sizeof(ctypes.c_void_p), address)
            return memoryview(data).cast("P").tolist()

        words: list[int] = []  # In Python 3.12, the allocator's large tables come first.
        while id(ExceptionGroup) not in words:  # The end of the mapping raises OSError.
            words += read_words(get_state() + len(words) * ctypes.sizeof(ctypes.c_void_p), _BLOCK_WORD_COUNT)
        address = words[words.index(id(ExceptionGroup)) - 3]
        if read_words(address, 2)[1] == id(dict):
            table: dict[object, type] = ctypes.cast(address, ctypes.py_object).value
            if table.get(errno.ENOENT) is FileNotFoundError:
                return table
    return {}


def describe_error(error_number: int) -> str:
    return f"{errno.errorcode[error_number]} ({os.strerror(error_number)})"
