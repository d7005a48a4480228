"""Completion callbacks that may block or run user code, and so cannot run on the I/O thread."""

import functools
import logging
import os
import queue
import threading
from collections.abc import Callable

from recell.client.refs import Ref

CALLBACK_THREAD_NAME = "recell-callbacks"


def call_when_done(ref: Ref, callback: Callable[[], object]) -> None:
    """Call `callback` on the process's callback thread once `ref` is done. Its exceptions are logged."""
    callbacks = _start_callback_thread(os.getpid())
    ref.add_done_callback(lambda _: callbacks.put(callback))


@functools.cache
def _start_callback_thread(process_id: int) -> "queue.SimpleQueue[Callable[[], object]]":
    callbacks: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()

    def run_callbacks() -> None:
        while True:
            try:
                callbacks.get()()
            except Exception:
                logging.getLogger(__name__).exception("A completion callback failed")

    threading.Thread(target=run_callbacks, name=CALLBACK_THREAD_NAME, daemon=True).start()
    return callbacks
