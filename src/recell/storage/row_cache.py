"""The index rows that were read or flushed last, including the absence of a row."""

from collections.abc import Sequence

from recell.storage.log import Changes

# A fan-out is looked up again at each edit, and a row takes 20 times as long to read from a run.
GENERATION_SIZE = 32 << 20

# The memory for a key, its slot in a dict and the header of its value.
_ROW_OVERHEAD = 150


class RowCache:
    def __init__(self) -> None:
        # Oldest first. A newer generation overrides the older one and outlives it.
        self.generations: tuple[Changes, Changes] = ({}, {})
        self._size = 0

    def add_rows(self, keys: Sequence[bytes], values: Sequence[bytes | None]) -> None:
        if self._size >= GENERATION_SIZE:
            self.generations, self._size = (self.generations[1], {}), 0
        self.generations[1].update(zip(keys, values, strict=True))
        self._size += _ROW_OVERHEAD * len(keys) + sum(map(len, filter(None, values)))
