"""Keeping Python's cyclic garbage collector out of code that allocates many long-lived objects.

It takes a sixth of the time of importing the scientific libraries (journal/edit-latency.md).
"""

import contextlib
import gc
from collections.abc import Iterator

MIN_PROMOTED_OBJECT_COUNT = 10_000


@contextlib.contextmanager
def pause_cyclic_gc() -> Iterator[None]:
    """Disable the collector. If many new objects survive, move them to the oldest generation unscanned.

    They stay collectable, and the collector's thresholds are not changed for user code.
    """
    if not gc.isenabled():
        yield
        return
    gc.disable()
    try:
        yield
    finally:
        if gc.get_count()[0] >= MIN_PROMOTED_OBJECT_COUNT:
            gc.freeze()
            gc.unfreeze()
        gc.enable()
