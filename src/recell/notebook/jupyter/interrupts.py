"""Protecting the capture of a cell, whose code has already ended, from an interrupt that comes too late."""

import contextlib
import signal
import threading
from collections.abc import Iterator


@contextlib.contextmanager
def ignore_first_interrupt() -> Iterator[None]:
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    handler = signal.getsignal(signal.SIGINT)
    signal.signal(signal.SIGINT, lambda *_: signal.signal(signal.SIGINT, handler))
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
