"""Giving reads of attached bundles priority over their ingestion."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Iterator

# Loading one variable is a sequence of reads with short gaps.
PRIORITY_DURATION = 0.5


class ReadPriority:
    """During a read and for PRIORITY_DURATION seconds after it, one background transfer runs at a time."""

    def __init__(self) -> None:
        self._read_count = 0
        self._transfer_count = 0
        self._priority_deadline = 0.0

    @contextlib.contextmanager
    def track_read(self) -> Iterator[None]:
        self._read_count += 1
        try:
            yield
        finally:
            self._read_count -= 1
            self._priority_deadline = time.monotonic() + PRIORITY_DURATION

    @contextlib.asynccontextmanager
    async def admit_transfer(self) -> AsyncIterator[None]:
        while self._transfer_count and (self._read_count or time.monotonic() < self._priority_deadline):
            await asyncio.sleep(PRIORITY_DURATION / 10)
        self._transfer_count += 1
        try:
            yield
        finally:
            self._transfer_count -= 1
