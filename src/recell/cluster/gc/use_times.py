"""Last-use times, which decide only how long unreferenced data is retained."""

from collections.abc import Sequence

from recell.cluster.placement import ObjectName
from recell.storage.engine import StorageEngine

# A use this soon after the stored time is not written. Every nonzero retention is longer by as much.
TIME_RESOLUTION = 3600

_AFTER_ALL_USE_TIMES = float(1 << 40)


def select_outdated(engine: StorageEngine, names: Sequence[ObjectName]) -> list[ObjectName]:
    """Return the stored `names` whose last-use time is over TIME_RESOLUTION seconds old."""
    cutoff = engine.get_time() - TIME_RESOLUTION
    return engine.select_used_before(names, cutoff)


def compute_cutoff(now: float, keep_unused: float) -> float:
    """Return the stored time below which an object was certainly not used for `keep_unused` seconds."""
    return max(now - keep_unused - TIME_RESOLUTION, 1.0) if keep_unused else _AFTER_ALL_USE_TIMES


def round_up_time(use_time: int) -> float:
    """Marks and candidates with equal times share their storage, so those times are whole hours."""
    return float(-(-use_time // TIME_RESOLUTION) * TIME_RESOLUTION)
