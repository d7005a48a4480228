"""Limits on bulk and maintenance work, which leave the event loop and the disk to small requests."""

import asyncio
import collections
import contextlib
import math
from collections.abc import AsyncIterator

MIN_PAUSE = 0.001
# Within ACTIVITY_TIMEOUT of a request, a pause lasts this multiple of the step before it.
PAUSE_RATIO = 4.0
ACTIVITY_TIMEOUT = 0.1
# On a saturated node a step mostly waits for the event loop. This bound keeps maintenance progressing.
MAX_PAUSE = 0.04
# The bound after a step that writes durably, and thereby delays the commits of requests.
MAX_WRITE_PAUSE = 10.0


class Pacer:
    """All maintenance work of a node shares one instance (journal/garbage-collection.md)."""

    def __init__(self) -> None:
        self.request_count = 0
        self._request_time = -math.inf
        self._resume_time = -math.inf

    def record_request(self) -> None:
        self.request_count += 1
        self._request_time = asyncio.get_running_loop().time()

    async def pause(self) -> None:
        """Yield to the event loop, for longer if the node has had a request recently."""
        get_time, duration = asyncio.get_running_loop().time, 0.0
        if get_time() - self._request_time < ACTIVITY_TIMEOUT:
            duration = MIN_PAUSE + min(PAUSE_RATIO * (get_time() - self._resume_time), MAX_PAUSE)
        await asyncio.sleep(duration)
        self._resume_time = get_time()

    @contextlib.asynccontextmanager
    async def pace_writes(self) -> AsyncIterator[None]:
        """Leave the disk to requests after the block, for a multiple of the block's duration."""
        get_time = asyncio.get_running_loop().time
        start_time = get_time()
        yield
        # Clients that wait for the disk send no further requests during the block.
        if start_time - self._request_time < ACTIVITY_TIMEOUT:
            await asyncio.sleep(min(PAUSE_RATIO * (get_time() - start_time), MAX_WRITE_PAUSE))


class IterationBudget:
    """Admits work in arrival order, about `limit` units in every `iteration_count` event loop iterations."""

    def __init__(self, limit: int, iteration_count: int = 1) -> None:
        self._iteration_count = iteration_count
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
            loop.call_soon(self._admit_waiters, 1)
        self._spent += cost

    def _admit_waiters(self, iteration_number: int) -> None:
        loop = asyncio.get_running_loop()
        if iteration_number < self._iteration_count:
            loop.call_soon(self._admit_waiters, iteration_number + 1)
            return
        self._spent = 0
        while self._waiters and self._spent < self._limit:
            cost, future = self._waiters.popleft()
            if not future.cancelled():
                future.set_result(None)
                self._spent += cost
        if self._spent:
            loop.call_soon(self._admit_waiters, 1)
