"""Gives the user's code false times, so that whatever depends on the clock differs from the last execution.

Executing again is not enough: today's date, or a duration rounded to seconds, would come out the same. Here
every field of the date differs, and each reading advances all clocks by more than a minute. Libraries keep
the true time, which their timeouts and signed requests need.
"""

import datetime
import functools
import itertools
import sys
import time
from typing import Any

from recell.fingerprint.modules import is_user_module
from recell.libraries.native_types import patch_class_method
from recell.libraries.patching import Function, patch_function
from recell.tracing.scope import state, suspend_tracing

INITIAL_OFFSET = 400 * 86_400 + 5 * 3600
OFFSET_PER_READING = 67

_COUNTERS = ("time", "monotonic", "perf_counter", "process_time", "thread_time")
_FORWARDING_MODULES = (
    __name__,
    patch_function.__module__,
    patch_class_method.__module__,
    "recell.tracing.hooks.dates",
)

_offsets = itertools.count(INITIAL_OFFSET, OFFSET_PER_READING)
_read_true_time = time.time


def is_clock_shifted() -> bool:
    return state.sandbox is not None and state.sandbox.shifts_clock


@functools.cache
def shift_clock() -> None:
    """Install the hooks, which act while `is_clock_shifted`."""
    for name in _COUNTERS:
        patch_function("time", name, lambda original: original() + _take_offset())
        patch_function("time", f"{name}_ns", lambda original: original() + _take_offset() * 10**9)
    for name in ("localtime", "gmtime", "ctime"):
        patch_function("time", name, _convert_seconds)
    patch_function("time", "asctime", lambda original, *fields: original(*fields or [time.localtime()]))
    patch_function(
        "time", "strftime", lambda original, text, *fields: original(text, *fields or [time.localtime()])
    )
    for owner, name in ((datetime.datetime, "now"), (datetime.datetime, "utcnow"), (datetime.date, "today")):
        patch_class_method(owner, name, _shift_datetime)


def _convert_seconds(original: Function, seconds: float | None = None) -> Any:
    return original(_read_true_time() + _take_offset() if seconds is None else seconds)


def _shift_datetime(original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    return original(*arguments, **keywords) + datetime.timedelta(seconds=_take_offset())


def _take_offset() -> int:
    """Return the seconds to add to the reading that is in progress."""
    frame: Any = sys._getframe()
    while frame.f_back and dict.get(frame.f_globals, "__name__") in _FORWARDING_MODULES:
        frame = frame.f_back
    is_shifted = is_clock_shifted() and _is_user_module(dict.get(frame.f_globals, "__name__"))
    return next(_offsets) if is_shifted else 0


@functools.cache
def _is_user_module(name: object) -> bool:
    with suspend_tracing():
        return is_user_module(name)
