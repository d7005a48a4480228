"""Counting the calls of chosen functions, without replacing them and without slowing any other code.

Python 3.12 reports the calls of a single code object through `sys.monitoring`. Python 3.11 has no such
interface, but it increments a code object's field `co_warmup` on every call, and specializes the code when
the field reaches zero. Lowering the field once only postpones that, and turns it into a call counter.

Both counters run from INITIAL_COUNT up to zero. Zero means that calls are no longer counted.
"""

import ctypes
import functools
import sys
from types import CodeType, FunctionType

INITIAL_COUNT = -(2**15)

# By the id of a code object: the object, which keeps the counter's memory alive, and the counter.
_counters: dict[int, tuple[CodeType, ctypes.c_short]] = {}


def get_call_count(code: CodeType) -> int:
    """Return a number that every later call of `code` changes, or zero if its calls cannot be counted."""
    if id(code) not in _counters:
        _counters[id(code)] = code, _create_counter(code)
    return _counters[id(code)][1].value


if sys.version_info >= (3, 12):
    _UNRESERVED_TOOL_IDS = (4, 3)

    def _create_counter(code: CodeType) -> ctypes.c_short:
        if (tool_id := _acquire_tool_id()) is None:
            return ctypes.c_short(0)
        sys.monitoring.set_local_events(tool_id, code, sys.monitoring.events.PY_START)
        return ctypes.c_short(INITIAL_COUNT)

    @functools.cache
    def _acquire_tool_id() -> int | None:
        for tool_id in _UNRESERVED_TOOL_IDS:
            if sys.monitoring.get_tool(tool_id) is None:
                sys.monitoring.use_tool_id(tool_id, "recell")
                sys.monitoring.register_callback(tool_id, sys.monitoring.events.PY_START, _count_call)
                return tool_id
        return None

    def _count_call(code: CodeType, offset: int) -> None:
        if (entry := _counters.get(id(code))) and entry[1].value:
            entry[1].value += 1

else:
    # In `PyCodeObject`, the field follows six pointer-sized fields and `co_flags`.
    _WARMUP_OFFSET = 6 * ctypes.sizeof(ctypes.c_void_p) + ctypes.sizeof(ctypes.c_int)

    def _create_counter(code: CodeType) -> ctypes.c_short:
        counter = _get_warmup_field(code) if _has_warmup_field() else ctypes.c_short(0)
        if counter.value:  # Specialized code no longer increments the field.
            counter.value = INITIAL_COUNT
        return counter

    def _get_warmup_field(code: CodeType) -> ctypes.c_short:
        return ctypes.c_short.from_address(id(code) + _WARMUP_OFFSET)

    @functools.cache
    def _has_warmup_field() -> bool:
        """Return whether this build of the interpreter has the field at _WARMUP_OFFSET."""
        code = (lambda: None).__code__.replace()
        initial_count = _get_warmup_field(code).value
        FunctionType(code, {})()
        return (initial_count, _get_warmup_field(code).value) == (-8, -7)
