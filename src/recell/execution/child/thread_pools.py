"""Repairs the thread pools that a library started while the fork server imported it.

A fork copies a pool but not its threads. The copy still counts them as idle, so it would start no other, and
work that is submitted to it would never run.
"""

import queue
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor


def list_thread_pools() -> list[ThreadPoolExecutor]:
    """Return the pools that have threads. Each thread has a weak reference to its pool as an argument."""
    arguments = (item for thread in threading.enumerate() for item in getattr(thread, "_args", ()))
    targets = (item() for item in arguments if isinstance(item, weakref.ref))
    return [target for target in targets if isinstance(target, ThreadPoolExecutor)]


def reset_thread_pool(pool: ThreadPoolExecutor) -> None:
    vars(pool).update(_threads=set(), _idle_semaphore=threading.Semaphore(0), _work_queue=queue.SimpleQueue())
