"""Structured concurrency for requests that fan out to several nodes."""

import asyncio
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
