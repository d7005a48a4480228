"""Tasks with the input and result sizes of the archive's threshold edit."""

from blake3 import blake3

import recell

SEASON_SIZE = 500_000
COUNT_SIZE = 1200
YEAR_COUNT = 40


def compute_count(index: int, threshold: float) -> bytes:
    return blake3(f"{index} {threshold}".encode()).digest(COUNT_SIZE)


def combine_counts(counts: list[bytes]) -> bytes:
    return blake3(b"".join(counts)).digest(4 * COUNT_SIZE)


@recell.task
def create_season(index: int) -> bytes:
    """The result compresses to a third of its size."""
    return index.to_bytes(8) + blake3(index.to_bytes(8)).digest(SEASON_SIZE // 3).ljust(SEASON_SIZE)


@recell.task
def count_hot_days(season: bytes, threshold: float) -> bytes:
    return compute_count(int.from_bytes(season[:8]), threshold)


@recell.task
def sum_counts(counts: list[bytes]) -> bytes:
    return combine_counts(counts)


@recell.task
def occupy_slot(duration: float) -> float:
    """A simulated worker waits for `duration` seconds."""
    return duration
