"""Batching and bounded, ordered concurrency for bulk transfers."""

import asyncio
import collections
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


def split_by_size(items: Iterable[T], get_size: Callable[[T], int], batch_size: int) -> Iterator[list[T]]:
    """Yield consecutive batches, each ending with the item that brings it to `batch_size`."""
    batch: list[T] = []
    size = 0
    for item in items:
        batch.append(item)
        size += get_size(item)
        if size >= batch_size:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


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
