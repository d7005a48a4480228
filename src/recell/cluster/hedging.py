"""Repeats a slow read at another replica, so that one slow or silent store node does not set its latency."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")

# A read is slow after this many seconds, and after this multiple of the recent reads' mean duration.
MIN_HEDGE_DELAY = 0.1
HEDGE_DELAY_FACTOR = 4
# When all nodes are saturated, many reads are slow and hedges only add load (journal/new-workers.md). After a
# burst, only this fraction of the reads is therefore hedged before UNBUDGETED_HEDGE_DELAY.
MAX_HEDGED_FRACTION = 0.03
MAX_HEDGE_BURST = 4.0
UNBUDGETED_HEDGE_DELAY = 1.0
_NEW_SAMPLE_WEIGHT = 0.1


class ReadHedger:
    def __init__(self) -> None:
        self._mean_duration = 0.0
        self._hedge_budget = MAX_HEDGE_BURST
        self._attempts: set[asyncio.Task[Any]] = set()

    async def run_read(
        self, read: Coroutine[Any, Any, T], create_hedge: Callable[[], Coroutine[Any, Any, T] | None]
    ) -> T:
        """Return the outcome of `read`, or the result of a hedge that succeeds earlier.

        While `read` is slow, `create_hedge` is polled until it returns one. The loser is not cancelled: its
        node sends the bytes anyway, and counts as busy until then.
        """
        loop = asyncio.get_running_loop()
        self._hedge_budget = min(self._hedge_budget + MAX_HEDGED_FRACTION, MAX_HEDGE_BURST)
        start_time, first, hedge = loop.time(), self._start_attempt(read), None
        while hedge is None:
            await asyncio.wait([first], timeout=MIN_HEDGE_DELAY)
            duration = loop.time() - start_time
            if first.done():
                self._mean_duration += _NEW_SAMPLE_WEIGHT * (duration - self._mean_duration)
                return first.result()
            may_hedge = self._hedge_budget >= 1 or duration >= UNBUDGETED_HEDGE_DELAY
            if may_hedge and duration >= HEDGE_DELAY_FACTOR * self._mean_duration:
                hedge = create_hedge()
        self._hedge_budget = max(self._hedge_budget - 1, 0)
        second = self._start_attempt(hedge)
        await asyncio.wait([first, second], return_when=asyncio.FIRST_COMPLETED)
        return second.result() if second.done() and not second.exception() else await first

    def _start_attempt(self, read: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._attempts.add(attempt := asyncio.create_task(read))
        attempt.add_done_callback(self._remove_attempt)
        return attempt

    def _remove_attempt(self, attempt: asyncio.Task[Any]) -> None:
        self._attempts.remove(attempt)
        if not attempt.cancelled():
            attempt.exception()  # A loser's error would otherwise be logged.
