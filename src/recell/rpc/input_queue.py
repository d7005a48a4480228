"""Handles the messages of many peers in slices, so that a burst of them delays no other request.

A replicated write needs about a dozen iterations of the event loop at its primary. If one iteration handled
the messages of a thousand workers, that write would wait for their whole burst (journal/commit-latency.md).
"""

import asyncio
import collections
import time
from collections.abc import Callable

MIN_SLICE_DURATION = 0.004
MAX_SLICE_DURATION = 0.05


class InputQueue:
    """Runs steps in order. A slice lasts as long as the rest of its iteration did, within the two limits."""

    def __init__(self) -> None:
        self._steps: collections.deque[Callable[[], object]] = collections.deque()
        self._is_scheduled = False

    def add_step(self, run_step: Callable[[], object]) -> None:
        self._steps.append(run_step)
        self._schedule_slice()

    async def wait_for_steps(self) -> None:
        """Return once every step that was added before this call has run."""
        if self._steps:
            finished = asyncio.Event()
            self.add_step(finished.set)
            await finished.wait()

    def _schedule_slice(self) -> None:
        if self._steps and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_slice, time.monotonic())

    def _run_slice(self, schedule_time: float) -> None:
        now = time.monotonic()
        deadline = now + min(max(now - schedule_time, MIN_SLICE_DURATION), MAX_SLICE_DURATION)
        try:
            while self._steps:
                self._steps.popleft()()
                if time.monotonic() >= deadline:
                    break
        finally:
            self._is_scheduled = False
            self._schedule_slice()
