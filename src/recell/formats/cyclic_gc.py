"""Keeping Python's cyclic garbage collector away from long-lived objects (journal/kernel-overhead.md)."""

import contextlib
import gc
from collections.abc import Iterator

MIN_PROMOTED_OBJECT_COUNT = 10_000


@contextlib.contextmanager
def pause_cyclic_gc(freezes_objects: bool = False, promotes_objects: bool = True) -> Iterator[None]:
    """Disable the collector. If many new objects survive, move them to the oldest generation unscanned.

    They stay collectable, and the collector's thresholds are not changed for user code.
    If `freezes_objects`, all objects are instead exempt from collection, until a later call promotes some.
    Unless `promotes_objects`, they stay in their generations, and the exempt ones stay exempt.
    """
    if not gc.isenabled():
        yield
        return
    gc.disable()
    try:
        yield
    finally:
        if promotes_objects and gc.get_count()[0] >= MIN_PROMOTED_OBJECT_COUNT:
            gc.freeze()
            if not freezes_objects:
                gc.unfreeze()
        gc.enable()
