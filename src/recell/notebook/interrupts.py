"""Recording every SIGINT, whatever handles it, and keeping the first one out of the engine's operations."""

import _signal
import contextlib
import functools
import signal
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

from recell.tracing.hooks.faults import INTERRUPTED, fault_reasons
from recell.tracing.hooks.patching import Function, wrap_permanently

# By signal number, what is called before each call of the signal's handler in Python.
signal_listeners: dict[int, Callable[[int], None]] = {}
# The signal numbers that the outermost `ignore_first_interrupt` has received, while there is one.
_held_signals: list[int] | None = None


class _RecordingHandler:
    def __init__(self, handler: Callable[[int, FrameType | None], object]) -> None:
        self.handler = handler

    def __call__(self, signal_number: int, frame: FrameType | None) -> None:
        if listener := signal_listeners.get(signal_number):
            listener(signal_number)
        if signal_number != signal.SIGINT:
            self.handler(signal_number, frame)
        elif _held_signals is not None and not _held_signals:
            _held_signals.append(signal_number)
        else:
            fault_reasons.append(INTERRUPTED)
            self.handler(signal_number, frame)


def record_interrupts() -> None:
    """Add each later SIGINT to `fault_reasons`. The `signal` module still shows the handler that code set."""
    _install_hooks()
    handler = _signal.getsignal(signal.SIGINT)
    if callable(handler) and not isinstance(handler, _RecordingHandler) and _is_main_thread():
        _signal.signal(signal.SIGINT, _RecordingHandler(handler))


@contextlib.contextmanager
def ignore_first_interrupt() -> Iterator[list[int]]:
    """Yield a list that receives the first SIGINT instead of its handler. Nesting adds no further one."""
    global _held_signals
    if _held_signals is not None or not _is_main_thread():
        yield []
        return
    record_interrupts()
    try:
        _held_signals = []
        yield _held_signals
    finally:
        _held_signals = None


@contextlib.contextmanager
def defer_first_interrupt() -> Iterator[None]:
    """As `ignore_first_interrupt`, but that interrupt is delivered when the context ends."""
    held_signals: list[int] = []
    try:
        with ignore_first_interrupt() as held_signals:
            yield
    finally:
        if held_signals:
            signal.raise_signal(signal.SIGINT)


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


@functools.cache
def _install_hooks() -> None:
    wrap_permanently("signal", "signal", _set_handler)
    wrap_permanently("signal", "getsignal", lambda original, signalnum: _unwrap_handler(original(signalnum)))


def _set_handler(original: Function, signalnum: int, handler: Any) -> Any:
    if (signalnum == signal.SIGINT or signalnum in signal_listeners) and callable(handler):
        handler = _RecordingHandler(handler)
    return _unwrap_handler(original(signalnum, handler))


def _unwrap_handler(handler: Any) -> Any:
    return handler.handler if isinstance(handler, _RecordingHandler) else handler
