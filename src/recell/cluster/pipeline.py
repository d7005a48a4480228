"""Bounded, ordered concurrency for bulk transfers."""

import asyncio
import collections
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


async def map_concurrently(
    function: Callable[[T], Awaitable[R]], items: Iterable[T], concurrency: int = 8
) -> AsyncGenerator[R]:
    """Yield `function(item)` in order, with at most `concurrency` results running or unconsumed."""
    futures: collections.deque[asyncio.Future[R]] = collections.deque()
    try:
        for item in items:
            futures.append(asyncio.ensure_future(function(item)))
            if len(futures) >= concurrency:
                yield await futures.popleft()
        while futures:
            yield await futures.popleft()
    finally:
        for future in futures:
            future.cancel()
        await asyncio.gather(*futures, return_exceptions=True)
