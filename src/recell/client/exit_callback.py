"""Runs a callback at exit, after the program's threads have ended and while recell's pools still accept work.

At exit, `threading` calls its own exit hooks, then marks the main thread as ended, and then joins the
non-daemon threads. One hook shuts down every ThreadPoolExecutor, and `atexit` handlers come last. No step is
both late and early enough, and a hook that joined threads would deadlock with one that waits for the main
thread. So the program's pools are shut down here, the others later, and another thread does the waiting.
"""

import concurrent.futures.thread
import contextlib
import functools
import inspect
import threading
from collections.abc import Callable

from recell.formats.thread_pools import get_thread_pool

# The thread names of recell's pools, and of the default executors of event loops such as fsspec's.
_SERVICE_PREFIXES = ("recell-", "coordinator", "asyncio_")


def register_exit_callback(callback: Callable[[], None]) -> None:
    """Call `callback` once the main thread, other non-daemon threads and the calls in pools have ended."""
    threading._register_atexit(_begin_exit, callback)  # type: ignore[attr-defined]


def _begin_exit(callback: Callable[[], None]) -> None:
    for pool in filter(None, map(get_thread_pool, _list_program_threads())):
        pool.shutdown()
    if not _list_program_threads():
        return callback()
    # The list is being iterated in reverse, and the hook of the pools was registered earlier.
    hooks = vars(threading)["_threading_atexits"]
    hooks[list(map(_get_hook_function, hooks)).index(concurrent.futures.thread._python_exit)] = lambda: None
    threading.Thread(target=_finish_exit, args=[callback], name="recell-exit", daemon=False).start()


def _finish_exit(callback: Callable[[], None]) -> None:
    try:
        threading.main_thread().join()
        while threads := _list_program_threads():
            # A pool is shut down last, because another thread may still submit to it.
            thread = min(threads, key=lambda item: get_thread_pool(item) is not None)
            if pool := get_thread_pool(thread):
                pool.shutdown()
            with contextlib.suppress(RuntimeError):  # The thread is still starting.
                thread.join()
        callback()
    finally:
        concurrent.futures.thread._python_exit()


def _list_program_threads() -> list[threading.Thread]:
    return [
        thread
        for thread in threading.enumerate()
        if not (
            thread.daemon or thread is threading.main_thread() or thread.name.startswith(_SERVICE_PREFIXES)
        )
    ]


def _get_hook_function(hook: Callable[[], None]) -> object:
    """Python 3.11 wraps the function in a `partial`, and later versions in a closure."""
    return (
        hook.func if isinstance(hook, functools.partial) else inspect.getclosurevars(hook).nonlocals["func"]
    )
