"""Last-use times, which decide only how long unreferenced data is retained."""

from collections.abc import Collection, Sequence

from recell.cluster.placement import ObjectName
from recell.storage.engine import StorageEngine

# A use this soon after the stored time is not written. Every nonzero retention is longer by as much.
TIME_RESOLUTION = 3600


def select_outdated(
    engine: StorageEngine, names: Sequence[ObjectName], duration: float = 0
) -> list[ObjectName]:
    """Return the stored `names` whose last-use time is over `duration` + TIME_RESOLUTION seconds old."""
    cutoff = engine.get_time() - duration - TIME_RESOLUTION
    return [name for name, use_time in engine.get_use_times(names).items() if use_time < cutoff]


def select_unused(engine: StorageEngine, names: Collection[ObjectName], duration: float) -> set[ObjectName]:
    """Return those `names` that were certainly not used in the last `duration` seconds."""
    return set(select_outdated(engine, list(names), duration) if duration else names)
