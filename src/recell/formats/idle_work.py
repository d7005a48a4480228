"""Work for the main thread to do while it would otherwise only wait for other machines."""

import contextlib
import os
import threading
from collections.abc import Callable, Iterator
from typing import TypeAlias

# Receives a function that returns whether the wait is over.
IdleWork: TypeAlias = Callable[[Callable[[], bool]], None]

_work_by_process_id: dict[int, IdleWork] = {}


@contextlib.contextmanager
def use_idle_work(work: IdleWork) -> Iterator[None]:
    """Offer `work` to the waits in this context. Contexts do not nest."""
    _work_by_process_id[os.getpid()] = work
    try:
        yield
    finally:
        _work_by_process_id.clear()


def run_idle_work(is_finished: Callable[[], bool]) -> None:
    """Call this, holding no lock, before a wait without a timeout. It may return after `is_finished()`."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    if is_main_thread and (work := _work_by_process_id.get(os.getpid())) and not is_finished():
        work(is_finished)
