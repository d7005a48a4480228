"""Makes a cell that reads standard input volatile. journal/standard-input.md compares the mechanisms.

The input is consumed, so the reason has the kind that keeps a run from rolling back over the cell.
"""

import io
import sys
from typing import Any

from recell.formats.volatility import VolatileKind
from recell.libraries.patching import Function
from recell.tracing.hooks.audit_events import set_audit_handler
from recell.tracing.hooks.patching import wrap_function
from recell.tracing.scope import mark_volatile

_STANDARD_INPUT_FILES = frozenset({0, "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"})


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
