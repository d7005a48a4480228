"""Structured concurrency for requests that fan out to several nodes."""

import asyncio
import collections
from collections.abc import Coroutine, Iterable
from typing import Any, TypeVar

T = TypeVar("T")


async def run_concurrently(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Return the results in order. The first exception cancels the other coroutines and propagates."""
    coroutines = list(coroutines)
    if len(coroutines) == 1:
        return [await coroutines[0]]
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


class Notifier:
    """Wakes every task that is waiting at the time of `notify_all`."""

    def __init__(self) -> None:
        self._future: asyncio.Future[None] | None = None

    def notify_all(self) -> None:
        if self._future is not None:
            self._future.set_result(None)
            self._future = None

    async def wait(self, timeout: float | None = None) -> None:
        """Return at the next notification, or after `timeout` seconds."""
        if self._future is None:
            self._future = asyncio.get_running_loop().create_future()
        await asyncio.wait([self._future], timeout=timeout)


class IterationBudget:
    """Admits work in arrival order, about `limit` units in each iteration of the event loop."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._spent = 0
        self._waiters: collections.deque[tuple[int, asyncio.Future[None]]] = collections.deque()

    async def acquire(self, cost: int) -> None:
        """Return when work of the positive `cost` may run, without yielding if that is now."""
        loop = asyncio.get_running_loop()
        if self._spent >= self._limit:
            future = loop.create_future()
            self._waiters.append((cost, future))
            await future
            return
        if not self._spent:
            loop.call_soon(self._admit_waiters)
        self._spent += cost

    def _admit_waiters(self) -> None:
        self._spent = 0
        while self._waiters and self._spent < self._limit:
            cost, future = self._waiters.popleft()
            if not future.cancelled():
                future.set_result(None)
                self._spent += cost
        if self._spent:
            asyncio.get_running_loop().call_soon(self._admit_waiters)
