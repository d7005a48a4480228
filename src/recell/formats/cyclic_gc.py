"""Keeping Python's cyclic garbage collector away from long-lived objects (journal/kernel-overhead.md)."""

import contextlib
import gc
from collections.abc import Iterator

MIN_PROMOTED_OBJECT_COUNT = 10_000

_has_frozen_objects = False


@contextlib.contextmanager
def pause_cyclic_gc(freezes_objects: bool = False) -> Iterator[None]:
    """Disable the collector. If many new objects survive, move them to the oldest generation.

    They stay collectable, and the collector's thresholds are not changed for user code.
    If `freezes_objects`, no later collection scans or frees them, or any other object that exists by then.
    """
    global _has_frozen_objects
    if not gc.isenabled():
        yield
        return
    gc.disable()
    try:
        yield
    finally:
        try:
            if gc.get_count()[0] < MIN_PROMOTED_OBJECT_COUNT:
                pass
            elif freezes_objects:
                _has_frozen_objects = True
                gc.freeze()
            elif _has_frozen_objects:
                gc.collect(1)
            else:  # This promotes the objects without a scan.
                gc.freeze()
                gc.unfreeze()
        finally:
            gc.enable()
