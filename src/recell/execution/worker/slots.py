"""Decides how many leases a worker asks for, and when each may run."""

import asyncio
from collections.abc import Callable, Hashable

from recell.execution.protocol import LEASE_DURATION, MAX_LEASE_DURATION

# The next lease is requested this long before the running one is expected to end. The lead grows with the
# expected duration, as the error of the estimate does.
MIN_PREFETCH_LEAD = 0.02
MAX_PREFETCH_LEAD = 0.05
PREFETCH_LEAD_FRACTION = 0.05
# After a longer lease, a round trip hardly matters, and the estimate's error often exceeds SLOT_TIMEOUT.
MAX_PREFETCH_DELAY = 2.0
# A prefetched lease that has no slot after this long goes back to its queue.
SLOT_TIMEOUT = 0.1
# It waits longer by the time in which another worker would fetch its inputs, at these bytes per second.
TRANSFER_RATE = 50e6


class Slots:
    """A lease counts against the slots from `add_lease` until it is about to end or is removed."""

    def __init__(self, slot_count: int, on_change: Callable[[], None]) -> None:
        self._slot_count = slot_count
        self._on_change = on_change
        self._counted: set[Hashable] = set()
        self._running: set[Hashable] = set()
        self._waiting: dict[Hashable, asyncio.Future[None]] = {}
        self._prefetch_timers: dict[Hashable, asyncio.TimerHandle] = {}
        self._loop = asyncio.get_running_loop()
        self._shortening_time = self._loop.time()

    @property
    def free_count(self) -> int:
        return self._slot_count - len(self._counted)

    @property
    def running_count(self) -> int:
        return len(self._running)

    @property
    def max_lease_duration(self) -> float:
        """The time since `shorten_leases`, within limits. It doubles with each lease that uses all of it."""
        return min(max(self._loop.time() - self._shortening_time, LEASE_DURATION), MAX_LEASE_DURATION)

    def shorten_leases(self) -> None:
        """Record that a lease was too long, or that several groups compete for this worker."""
        self._shortening_time = self._loop.time()

    def add_lease(self, lease: Hashable) -> None:
        self._counted.add(lease)

    async def acquire_slot(self, lease: Hashable, expected_duration: float | None, input_size: int) -> bool:
        """Return False if the running leases take longer than expected."""
        if len(self._running) < self._slot_count:
            self._running.add(lease)
        else:
            self._waiting[lease] = self._loop.create_future()
            await asyncio.wait([self._waiting[lease]], timeout=SLOT_TIMEOUT + input_size / TRANSFER_RATE)
            if self._waiting.pop(lease, None) is not None:
                self._counted |= self._running
                return False
        if expected_duration is not None and expected_duration <= MAX_PREFETCH_DELAY:
            lead = min(max(expected_duration * PREFETCH_LEAD_FRACTION, MIN_PREFETCH_LEAD), MAX_PREFETCH_LEAD)
            delay = max(0.0, expected_duration - lead)
            self._prefetch_timers[lease] = self._loop.call_later(delay, self._discount_lease, lease)
        return True

    def resume_lease(self, lease: Hashable) -> None:
        """Count a lease that was blocked as running again, even if that oversubscribes the slots."""
        self._counted.add(lease)
        self._running.add(lease)

    def remove_lease(self, lease: Hashable) -> None:
        if timer := self._prefetch_timers.pop(lease, None):
            timer.cancel()
        self._running.discard(lease)
        while self._waiting and len(self._running) < self._slot_count:
            successor = next(iter(self._waiting))
            self._running.add(successor)
            self._waiting.pop(successor).set_result(None)
        self._discount_lease(lease)

    def _discount_lease(self, lease: Hashable) -> None:
        self._counted.discard(lease)
        self._on_change()
