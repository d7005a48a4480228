"""Finds the ThreadPoolExecutor to which a thread belongs."""

import threading
import weakref
from concurrent.futures import ThreadPoolExecutor


def get_thread_pool(thread: threading.Thread) -> ThreadPoolExecutor | None:
    """A worker thread has a weak reference to its pool as an argument. A collected pool gives None."""
    targets = (item() for item in getattr(thread, "_args", ()) if isinstance(item, weakref.ref))
    return next((target for target in targets if isinstance(target, ThreadPoolExecutor)), None)
