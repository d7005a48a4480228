"""Makes a cell that reads standard input volatile. journal/standard-input.md compares the mechanisms.

The input is consumed, so the reason has the kind that keeps a run from rolling back over the cell.
"""

import contextlib
import ctypes
import fcntl
import io
import os
import select
import stat
import sys
import termios
from typing import Any

from recell.formats.system_calls import check_result, libc
from recell.formats.volatility import VolatileKind
from recell.libraries.patching import Function
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.patching import wrap_function
from recell.tracing.scope import mark_volatile

_STANDARD_INPUT_FILES = frozenset({0, "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"})
_IN_ACCESS, _IN_OPEN = 0x1, 0x20
_UNWATCHED_INPUT = (
    "may have read standard input, a {} that cannot be watched at the limits of fs.inotify; "
    "run it with `< /dev/null`"
)


class StandardInputWatch:
    """Detects that native code or any process consumed bytes of a redirected file or a pipe."""

    def __init__(self) -> None:
        self._offset: int | None = None
        self._inotify_descriptor: int | None = None
        self._is_unwatched, self._pending_size = False, None
        self._buffer_position = _get_buffer_position()
        mode = os.fstat(0).st_mode
        if is_file := stat.S_ISREG(mode):
            self._offset = os.lseek(0, 0, os.SEEK_CUR)
        if is_file or stat.S_ISFIFO(mode):
            # Opening /dev/stdin gives a file another offset, and mapping it is no access.
            events = _IN_ACCESS | _IN_OPEN if is_file else _IN_ACCESS
            try:
                descriptor = check_result(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))
                check_result(libc.inotify_add_watch(descriptor, b"/proc/self/fd/0", events))
                self._inotify_descriptor = descriptor
            except (AttributeError, OSError):  # No inotify, or no instance or watch is left.
                self._is_unwatched = True
                self._pending_size = None if is_file else _measure_closed_pipe()

    def record_reads(self) -> None:
        """Make the work in progress volatile if bytes were consumed since the previous call."""
        if (position := _get_buffer_position()) != self._buffer_position:
            self._buffer_position = position
            _record_access()
        with contextlib.suppress(OSError):  # No event is queued, or the cell closed the descriptor.
            if self._inotify_descriptor is not None:
                os.read(self._inotify_descriptor, 4096)  # Equal events are merged, so one read drains them.
                _record_access()
            elif self._is_unwatched and self._offset is not None:
                mark_volatile(_UNWATCHED_INPUT.format("file"))
            elif self._is_unwatched:
                earlier_size, self._pending_size = self._pending_size, _measure_closed_pipe()
                if earlier_size is None:
                    mark_volatile(_UNWATCHED_INPUT.format("pipe"))
                elif earlier_size != self._pending_size:
                    _record_access()
        with contextlib.suppress(OSError):
            if self._offset is not None and (offset := os.lseek(0, 0, os.SEEK_CUR)) != self._offset:
                self._offset = offset
                _record_access()


def _measure_closed_pipe() -> int | None:
    """Return the number of bytes in standard input, or None if a writer can still add some."""
    poller = select.poll()
    poller.register(0, select.POLLIN)
    if not any(events & select.POLLHUP for _, events in poller.poll(0)):
        return None
    return int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder)


def _get_buffer_position() -> bytes:
    """Return the flags and the read pointer of libc's `stdin`, which reads ahead into a buffer."""
    if sys.platform != "linux":
        return b""
    return ctypes.string_at(ctypes.c_void_p.in_dll(libc, "stdin"), 2 * ctypes.sizeof(ctypes.c_void_p))


def observe_standard_input() -> None:
    """Replace `sys.stdin`, from which nothing may be buffered, and observe Python's reads of descriptor 0."""
    original: Any = sys.stdin
    file = io.FileIO(0, closefd=False)
    file.name = original.name
    stream = _ObservedText(_ObservedBuffer(file), original.encoding, original.errors, newline="\n")
    vars(stream)["mode"] = "r"
    vars(sys).update(stdin=stream, __stdin__=stream)
    wrap_function("os", "read", _read_descriptor)
    set_audit_handler("open", _record_access)


def _record_access(file: object = 0, *arguments: object) -> None:
    if type(file) in (int, str) and file in _STANDARD_INPUT_FILES:
        mark_volatile("read standard input", VolatileKind.UNTRACKED_CHANGE)


def _read_descriptor(original: Function, descriptor: int, length: int, /) -> Any:
    _record_access(descriptor)
    return original(descriptor, length)


def _observe_method(original: Function) -> Any:
    def call_method(*arguments: Any) -> Any:
        # Libraries such as Click call `read(0)` to distinguish a text stream from a binary one.
        if original.__name__ != "read" or arguments[1:] != (0,):
            _record_access()
        return original(*arguments)

    return call_method


# Each layer has a buffer, which may serve a later cell. Iterating over a subclass calls its `readline`.
class _ObservedText(io.TextIOWrapper):
    read = _observe_method(io.TextIOWrapper.read)
    readline = _observe_method(io.TextIOWrapper.readline)


class _ObservedBuffer(io.BufferedReader):
    peek = _observe_method(io.BufferedReader.peek)
    read = _observe_method(io.BufferedReader.read)
    read1 = _observe_method(io.BufferedReader.read1)
    readinto = _observe_method(io.BufferedReader.readinto)
    readinto1 = _observe_method(io.BufferedReader.readinto1)
    readline = _observe_method(io.BufferedReader.readline)
