"""Each user's recent slot-seconds at one queue, including those of running leases.

A claim outlasts its use of a slot by a prefetch and a commit, which is a large part of a short lease. A lease
is therefore charged its expected duration in advance, which is corrected only if its age contradicts it.
"""

import math
from collections import Counter
from collections.abc import Iterable

from recell.execution.protocol import MAX_LEASE_DURATION
from recell.execution.queue.records import Lane, LeaseCharge, TaskSet

HALF_LIFE = 10.0
# With fewer slots per queue, usage decays more slowly. Otherwise one long lease would exceed a user's whole
# share of the usage that the queue remembers.
FULL_DECAY_SLOT_COUNT = 2.0
# The usage of a user who has occupied one slot for a long time.
SLOT_SECONDS_PER_SLOT = HALF_LIFE / math.log(2)
# The advance charge for a lease of unknown cost, and the usage below which a user is forgotten.
MIN_CHARGE = 0.01
# A claim may outlast its use of a slot by this many seconds.
CLAIM_OVERHEAD = 0.3
# A lease is long if it is expected or observed to last this many seconds, or if its cost is unknown.
LONG_LEASE_DURATION = 1.0


class Usage:
    """`long_lease_counts` are by user. They include the leases that have ended since `advance_time`."""

    def __init__(self) -> None:
        self.long_lease_counts: Counter[str] = Counter()
        self.core_seconds: dict[str, float] = {}
        """Each user's charges since this queue started, without decay."""
        self._slot_seconds: dict[str, float] = {}
        self._charges: dict[LeaseCharge, None] = {}

    def get_slot_seconds(self, user: str) -> float:
        return self._slot_seconds.get(user, 0.0)

    def start_lease(self, lane: Lane, claims: Iterable[TaskSet], expected_duration: float | None) -> None:
        charge = LeaseCharge(lane, expected_duration)
        for tasks in claims:
            tasks.charge = charge
        self._charges[charge] = None
        self.long_lease_counts[lane.charged_user] += _is_long(charge)
        # A larger advance would decay while its lease still runs.
        self._set_charge(charge, min(expected_duration or MIN_CHARGE, MAX_LEASE_DURATION))

    def record_blocked(self, charge: LeaseCharge, is_blocked: bool) -> None:
        """A parent's expected duration includes that of its nested tasks, which are charged themselves."""
        charge.is_blocked = is_blocked
        self._set_charge(charge, min(charge.charged_duration, charge.age))

    def advance_time(self, elapsed: float, claims: Iterable[TaskSet], slot_count: float) -> None:
        """Charge for `claims`, which are all that workers hold, and set their lanes' `running_time`.

        `slot_count` is this queue's part of all slots.
        """
        decay = 0.5 ** (elapsed / HALF_LIFE * min(slot_count / FULL_DECAY_SLOT_COUNT, 1.0))
        self._slot_seconds = {
            user: value * decay for user, value in self._slot_seconds.items() if value >= MIN_CHARGE
        }
        running: dict[LeaseCharge, None] = {}
        for tasks in claims:
            if tasks.charge is None and tasks.owner:  # The claim has moved here in a failover.
                tasks.charge = LeaseCharge(tasks.owner.batch.lane, None)
            if tasks.charge:
                running[tasks.charge] = None
        for charge in self._charges:
            charge.lane.running_time = 0.0
            if charge not in running:
                self._set_charge(charge, min(charge.charged_duration, charge.age + 2 * elapsed))
        self._charges = running
        self.long_lease_counts.clear()
        for charge in [charge for charge in running if not charge.is_blocked]:
            charge.age += elapsed
            charge.lane.running_time = max(charge.lane.running_time, charge.age)
            self._set_charge(charge, max(charge.charged_duration, charge.age - CLAIM_OVERHEAD))
            self.long_lease_counts[charge.lane.charged_user] += _is_long(charge)

    def _set_charge(self, charge: LeaseCharge, duration: float) -> None:
        user, increase = charge.lane.charged_user, duration - charge.charged_duration
        increase *= max(resources.cpus, 1) if (resources := charge.lane.group.resources) else 1
        self._slot_seconds[user] = max(self.get_slot_seconds(user) + increase, 0.0)
        self.core_seconds[user] = self.core_seconds.get(user, 0.0) + increase
        charge.charged_duration = duration


def _is_long(charge: LeaseCharge) -> bool:
    expected_duration = charge.expected_duration
    return expected_duration is None or max(expected_duration, charge.age) >= LONG_LEASE_DURATION
