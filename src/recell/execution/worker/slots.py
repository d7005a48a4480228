"""Decides how many leases a worker asks for, and when each may run.

A task that waits for nested tasks frees its slot but keeps its process. If the worker took any task in its
place, it would start every outer task of a map at once. If it took none, it could deadlock. So once enough
tasks are blocked, it accepts only those that are nested more deeply, which bounds the processes per level.
The children of the deepest blocked task are then accepted everywhere. One gap remains: a call can merge with
an equal task of a lower depth, whose children every worker refuses. A worker that is idle because of the
bound therefore accepts one more nested task of any depth after a delay. That grows with the number of such
tasks at the depth of the last one, so a chain of calls advances steadily and a wide level stays bounded.
The bound applies only to the users of the blocked tasks, who would otherwise have the worker to themselves.
"""

import asyncio
import math
from collections.abc import Callable, Collection, Hashable, Sequence

from recell.execution.demand import compute_demand
from recell.execution.protocol import LEASE_DURATION, MAX_LEASE_DURATION, ExtraSlotOffer, Lease, WorkerInfo
from recell.execution.worker.capacity import Capacity
from recell.execution.worker.devices import Devices
from recell.execution.worker.reservations import Reservations
from recell.formats.resources import GPU, Resources

# The next lease is requested this long before the running one is expected to end, plus the time in which its
# inputs were fetched. The lead grows with the expected duration, as the error of the estimate does.
MIN_PREFETCH_LEAD = 0.02
MAX_PREFETCH_LEAD = 0.05
PREFETCH_LEAD_FRACTION = 0.05
# After a longer lease, a round trip hardly matters, and the estimate's error often exceeds SLOT_TIMEOUT.
MAX_PREFETCH_DELAY = 2.0
# A prefetched lease that has no slot after this long goes back to its queue.
SLOT_TIMEOUT = 0.1
# It waits longer by the time in which another worker would fetch its inputs, at these bytes per second.
TRANSFER_RATE = 50e6
# A longer lease is prefetched too if fetching its inputs takes this fraction of its duration.
MIN_PREFETCH_FRACTION = 0.02
# A worker offers no extra slot for this long after a regular one became free. Short leases delay nobody.
EXTRA_OFFER_DELAY = 3 * LEASE_DURATION
BLOCKED_LEASES_PER_SLOT = 2
# Each further user may block one task beyond that bound. With more users than this, it applies to all.
MAX_BOUNDED_USER_COUNT = 4
# The delay before the nth task of one depth beyond that bound is this many seconds times the square of n.
STALL_DELAY = 0.05


class Slots:
    """A lease counts against the slots from `add_lease` until it is about to end or is removed."""

    def __init__(self, info: WorkerInfo, on_change: Callable[[], None], devices: Sequence[str] = ()) -> None:
        self._info = info
        self._capacity = Capacity(info)
        self._devices = Devices(list(devices))
        self._on_change = on_change
        self._counted: set[Hashable] = set()
        self.reservations = Reservations(self._capacity, self._counted)
        self._start_signals: dict[Hashable, asyncio.Future[None]] = {}
        # Each timer has its due time, because uvloop's handle for a delay near 0 has no `when`.
        self._prefetch_timers: dict[Hashable, tuple[float, asyncio.Handle]] = {}
        self._blocked_depths: dict[Hashable, int] = {}
        self._parent_depths: dict[Hashable, int] = {}
        self._excess_leases: dict[Hashable, int] = {}  # With their depths, oldest first.
        self._exempt_leases: set[Hashable] = set()  # Those of other users than `bounded_users`.
        self._stall_timer: asyncio.TimerHandle | None = None
        self._is_stalled = False
        self._loop = asyncio.get_running_loop()
        self._shortening_time = self._clock_time = self._loop.time()
        self._shared_time, self._release_time = 0.0, -math.inf

    @property
    def free_count(self) -> int:
        return self._capacity.slot_count - self._capacity.count_slots(self._counted)

    @property
    def running_count(self) -> int:
        return self._capacity.count_slots(self._capacity.running)

    @property
    def extra_leases(self) -> Collection[Hashable]:
        return self._capacity.extra_leases

    @property
    def cpu_share(self) -> float:
        """The part of a slot's CPU time that `extra_leases` leave to each running lease."""
        return self._capacity.slot_count / (self._capacity.slot_count + len(self.extra_leases))

    @property
    def max_lease_duration(self) -> float:
        """The time since `shorten_leases`, within limits. It doubles with each lease that uses all of it."""
        return min(max(self._loop.time() - self._shortening_time, LEASE_DURATION), MAX_LEASE_DURATION)

    @property
    def min_depth(self) -> int:
        """The lowest nesting depth of the tasks that this worker accepts."""
        limit = BLOCKED_LEASES_PER_SLOT * self._capacity.slot_count
        if len(self._blocked_depths) < limit:
            return 0
        return 1 if self._is_stalled else sorted(self._blocked_depths.values())[-limit] + 1

    @property
    def bounded_users(self) -> frozenset[str]:
        """The users to whom `min_depth` applies, or none if it applies to all."""
        users = self._capacity.list_blocked_users() if self.min_depth else frozenset()
        return users if len(users) <= MAX_BOUNDED_USER_COUNT else frozenset()

    @property
    def min_nested_depth(self) -> int | None:
        """The lowest nesting depth of the tasks that the leases have submitted, if there are any."""
        return min(self._parent_depths.values()) + 1 if self._parent_depths else None

    def add_parent(self, lease: Hashable, depth: int) -> None:
        """Record that a task of `lease` submits nested tasks."""
        self._parent_depths[lease] = depth
        self._on_change()

    def shorten_leases(self) -> None:
        """Record that a lease was too long, or that several groups compete for this worker."""
        self._shortening_time = self._loop.time()

    def delay_extra_offers(self) -> None:
        """Record that a regular slot will be free within EXTRA_OFFER_DELAY."""
        self._release_time = self._loop.time()

    def get_task_time(self) -> float:
        """Return the clock of task timeouts. It advances at `cpu_share`, so extra leases cause none."""
        self._update_clock()
        return self._clock_time - self._shared_time

    def create_extra_offer(self) -> ExtraSlotOffer | None:
        """Return None if a regular slot is free, has just been, or is expected to be within SLOT_TIMEOUT."""
        now, timers = self._loop.time(), self._prefetch_timers.values()
        if now < self._release_time + EXTRA_OFFER_DELAY:
            return None
        has_free_slot = self.reservations.compute_free(None, is_nested=False).default_count > 0
        if has_free_slot or any(now < due_time < now + SLOT_TIMEOUT for due_time, _ in timers):
            return None
        return self._capacity.create_extra_offer()

    def has_room(self, lease: Lease) -> bool:
        """An extra lease may arrive after its offer has expired and another one was taken up."""
        if not lease.is_extra:
            return True
        offer = self._capacity.create_extra_offer()
        return offer is not None and offer.accepts_lease(lease.user, lease.depth)

    def add_lease(
        self,
        lease: Hashable,
        depth: int,
        user: str = "",
        is_extra: bool = False,
        resources: Resources | None = None,
    ) -> None:
        self._update_clock()
        self._capacity.add_lease(lease, user, is_extra, compute_demand(resources, self._info), depth > 0)
        self._counted.add(lease)
        if (bounded_users := self.bounded_users) and user not in bounded_users:
            self._exempt_leases.add(lease)
            return
        self._is_stalled = False
        if depth < self.min_depth:
            self._excess_leases[lease] = depth
        self._restart_stall_timer()

    async def acquire_slot(
        self, lease: Hashable, expected_duration: float | None, input_size: int, fetch_duration: float
    ) -> bool:
        """Return False if the running leases take longer than expected."""
        if not self._capacity.request_slot(lease):
            self._start_signals[lease] = self._loop.create_future()
            timeout = SLOT_TIMEOUT + max(input_size / TRANSFER_RATE, fetch_duration)
            await asyncio.wait([self._start_signals[lease]], timeout=timeout)
            if self._start_signals.pop(lease, None) is not None:
                self._capacity.release_slot(lease)
                self._counted |= self._capacity.running
                return False
        max_delay = max(MAX_PREFETCH_DELAY, fetch_duration / MIN_PREFETCH_FRACTION)
        if (
            expected_duration is not None
            and expected_duration <= max_delay
            and lease not in self.extra_leases
            and lease not in self._capacity.demands
        ):
            lead = min(max(expected_duration * PREFETCH_LEAD_FRACTION, MIN_PREFETCH_LEAD), MAX_PREFETCH_LEAD)
            delay = max(0.0, expected_duration - lead - fetch_duration)
            timer = self._loop.call_later(delay, self._discount_lease, lease)
            self._prefetch_timers[lease] = self._loop.time() + delay, timer
        return True

    def assign_devices(self, lease: Hashable) -> str | None:
        """Return the GPUs of `lease`, which has its slot, or None if it declares none."""
        amount = self._capacity.demands.get(lease, {}).get(GPU)
        return self._devices.assign_devices(lease, amount, self._capacity.running) if amount else None

    def block_lease(self, lease: Hashable, depth: int) -> None:
        """Free the slot of a lease whose task waits for nested tasks."""
        self._blocked_depths[lease] = self._parent_depths[lease] = depth
        self._capacity.block_lease(lease, depth)
        self._exempt_leases.discard(lease)
        self._free_slot(lease)

    def resume_lease(self, lease: Hashable) -> None:
        """Count a lease that was blocked as running again, even if that oversubscribes the slots."""
        self._counted.add(lease)
        self._update_clock()
        self._capacity.force_slot(lease)
        self._blocked_depths.pop(lease, None)
        self._restart_stall_timer()

    def remove_lease(self, lease: Hashable) -> None:
        if lease not in self.extra_leases:
            self._release_time = self._loop.time()
        self._blocked_depths.pop(lease, None)
        self._parent_depths.pop(lease, None)
        self._excess_leases.pop(lease, None)
        self._capacity.remove_lease(lease)
        self._devices.release_devices(lease)
        self._free_slot(lease)
        self._exempt_leases.discard(lease)

    def _update_clock(self) -> None:
        """Call this before `cpu_share` changes."""
        now = self._loop.time()
        self._shared_time += (now - self._clock_time) * (1 - self.cpu_share)
        self._clock_time = now

    def _free_slot(self, lease: Hashable) -> None:
        self._update_clock()
        if lease in self._prefetch_timers:
            _, timer = self._prefetch_timers.pop(lease)
            timer.cancel()
        for successor in self._capacity.release_slot(lease):
            self._start_signals.pop(successor).set_result(None)
        self._discount_lease(lease)

    def _discount_lease(self, lease: Hashable) -> None:
        self._counted.discard(lease)
        self.reservations.record_release()
        if lease not in self._exempt_leases:
            self._restart_stall_timer()
        self._on_change()

    def _restart_stall_timer(self) -> None:
        if self._stall_timer:
            self._stall_timer.cancel()
        self._stall_timer, self._is_stalled = None, False
        if self._counted <= self._exempt_leases and self.min_depth > 1:
            depths = list(self._excess_leases.values())
            delay = STALL_DELAY * (depths.count(depths[-1]) + 1 if depths else 1) ** 2
            self._stall_timer = self._loop.call_later(delay, self._declare_stall)

    def _declare_stall(self) -> None:
        self._is_stalled = True
        self._on_change()
