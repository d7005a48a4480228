"""Handles the threads that a library started while the fork server imported it.

A fork copies a pool but not its threads. The copy still counts them as idle, so it would start no other, and
work that is submitted to it would never run. A ThreadPoolExecutor can be reset. A package that starts
any other thread, also a native one, has to be imported by each task process.
"""

import contextlib
import queue
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from recell.formats.native_threads import has_unforkable_threads, list_native_threads
from recell.formats.thread_pools import get_thread_pool

# The packages that each task process must import itself: it lacks their threads, or has another directory.
threaded_packages: set[str] = set()


@contextlib.contextmanager
def detect_threads(package: str) -> Iterator[None]:
    """Add `package` to `threaded_packages` if this context leaves a thread that a fork cannot reset."""
    earlier_threads, earlier_ids = set(threading.enumerate()), list_native_threads()
    yield
    has_only_pools = all(map(get_thread_pool, set(threading.enumerate()) - earlier_threads))
    if not has_only_pools or has_unforkable_threads(earlier_ids):
        threaded_packages.add(package)


def list_thread_pools() -> list[ThreadPoolExecutor]:
    """Return the pools that have threads."""
    return list(filter(None, map(get_thread_pool, threading.enumerate())))


def reset_thread_pool(pool: ThreadPoolExecutor) -> None:
    vars(pool).update(_threads=set(), _idle_semaphore=threading.Semaphore(0), _work_queue=queue.SimpleQueue())
