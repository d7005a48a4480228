"""What the leases of a worker may occupy at one time."""

from collections import Counter
from collections.abc import Hashable, Iterable

from recell.execution.demand import (
    MEMORY,
    SLOTS,
    compute_default_demand,
    compute_totals,
    count_fitting,
    subtract_demands,
)
from recell.execution.protocol import Amounts, ExtraSlotOffer, WorkerInfo
from recell.formats.resources import GPU

# A user may have one extra slot per this many regular ones, rounded up.
SLOTS_PER_EXTRA_SLOT = 4
# This many users can have all their extra slots at once, so a task that turns out long blocks nobody else.
MAX_EXTRA_USER_COUNT = 3
# Parents that wait for nested tasks keep their processes. Once this many have started in each extra slot,
# it takes only tasks that are nested more deeply than all of them, which adds one process per level.
MAX_BLOCKED_PER_EXTRA_SLOT = 4


class Capacity:
    """Each running lease occupies its entry of `demands`, or else one slot. The oldest that fits starts.

    A blocked parent frees its slots. It lends its other `demands` to nested tasks only, which it may await.

    `extra_leases` run beyond `slot_count`. The oldest takes over the next slot that becomes free, so an
    extra slot is an advance on a regular one, and a task that turns out long need not be killed.
    """

    def __init__(self, info: WorkerInfo) -> None:
        self.slot_count = info.slot_count
        self.default_demand = compute_default_demand(info)
        self.demands: dict[Hashable, Amounts] = {}
        self._totals = compute_totals(info)
        self._nested_leases: set[Hashable] = set()
        self.running: set[Hashable] = set()
        self.extra_leases: dict[Hashable, None] = {}
        self._waiting: dict[Hashable, None] = {}
        self._users: dict[Hashable, str] = {}
        self._blocked_leases: dict[Hashable, int | None] = {}  # With its depth, if it had an extra slot.

    def list_blocked_users(self) -> frozenset[str]:
        return frozenset(map(self._users.__getitem__, self._blocked_leases))

    @property
    def has_lent_resources(self) -> bool:
        return not self.demands.keys().isdisjoint(self._blocked_leases)

    def count_slots(self, leases: set[Hashable]) -> int:
        return len(leases) + sum(
            int(item[SLOTS]) - 1 for lease, item in self.demands.items() if lease in leases
        )

    def compute_free(self, leases: Iterable[Hashable], is_nested: bool) -> Amounts:
        """Return what remains for a further lease while `leases` run."""
        demands = [self.demands.get(lease, self.default_demand) for lease in leases]
        for lease in () if is_nested else self.demands.keys() & self._blocked_leases.keys():
            demands.append(self.demands[lease] | {SLOTS: 0})
        return subtract_demands(self._totals, demands)

    def add_lease(
        self, lease: Hashable, user: str, is_extra: bool, demand: Amounts | None, is_nested: bool
    ) -> None:
        self._users[lease] = user
        if demand:
            self.demands[lease] = demand
        if is_nested:
            self._nested_leases.add(lease)
        if is_extra:
            self.extra_leases[lease] = None
            self.running.add(lease)
            self._promote_extra_leases()

    def remove_lease(self, lease: Hashable) -> None:
        """Forget `lease`. `release_slot` frees its slot."""
        self._users.pop(lease, None)
        self.demands.pop(lease, None)
        self._nested_leases.discard(lease)
        self._blocked_leases.pop(lease, None)

    def request_slot(self, lease: Hashable) -> bool:
        """Return whether `lease` runs now. Otherwise it waits until `release_slot` returns it."""
        if lease in self.running or self._has_room(lease):
            self.running.add(lease)
        else:
            self._waiting[lease] = None
        return lease in self.running

    def block_lease(self, lease: Hashable, depth: int) -> None:
        """If `lease` has an extra slot, its nested tasks may have that once it is released."""
        self._blocked_leases[lease] = depth if lease in self.extra_leases else None

    def force_slot(self, lease: Hashable) -> None:
        """Count `lease` as running, even if that oversubscribes the slots."""
        self.running.add(lease)
        if self._blocked_leases.pop(lease, None) is not None:
            self.extra_leases[lease] = None
            self._promote_extra_leases()

    def release_slot(self, lease: Hashable) -> list[Hashable]:
        """End the running or the waiting of `lease`, and return the waiting leases that run now."""
        self.running.discard(lease)
        self._waiting.pop(lease, None)
        self.extra_leases.pop(lease, None)
        self._promote_extra_leases()
        successors = []
        for successor in filter(self._has_room, list(self._waiting)):
            del self._waiting[successor]
            self.running.add(successor)
            successors.append(successor)
        return successors

    def create_extra_offer(self) -> ExtraSlotOffer | None:
        """Exclude the users who have all their extra slots, or an equal share of the regular ones.

        A task may use a GPU without declaring it, so a worker that has one offers no extra slot.
        """
        reserved_memory = sum(demand[MEMORY] for demand in self.demands.values())
        if self._totals.get(GPU) or self._totals[MEMORY] - reserved_memory < self.default_demand[MEMORY]:
            return None
        user_limit = -(-self.slot_count // SLOTS_PER_EXTRA_SLOT)
        if len(self.extra_leases) >= MAX_EXTRA_USER_COUNT * user_limit:
            return None
        extra_counts = Counter(map(self._users.__getitem__, self.extra_leases))
        blocked_depths: dict[str, list[int]] = {}
        for lease, depth in self._blocked_leases.items():
            if depth is not None:
                blocked_depths.setdefault(self._users[lease], []).append(depth)
        regular_counts = Counter(
            user for lease, user in self._users.items() if lease not in self._blocked_leases
        )
        regular_counts -= extra_counts
        excluded_users = _select_users(regular_counts, self.slot_count / max(len(regular_counts), 2))
        min_depths = {
            user: max(depths) + 1 if len(depths) >= MAX_BLOCKED_PER_EXTRA_SLOT * user_limit else 1
            for user, depths in blocked_depths.items()
            if len(depths) + extra_counts[user] >= user_limit
        }
        return ExtraSlotOffer(excluded_users | _select_users(extra_counts, user_limit), min_depths)

    def _has_room(self, lease: Hashable) -> bool:
        if not self.demands:
            return len(self.running) < self.slot_count
        free = self.compute_free(self.running, lease in self._nested_leases)
        return count_fitting(self.demands.get(lease, self.default_demand), free) > 0

    def _promote_extra_leases(self) -> None:
        while self.extra_leases and self.count_slots(self.running) - len(self.extra_leases) < self.slot_count:
            del self.extra_leases[next(iter(self.extra_leases))]


def _select_users(counts: Counter[str], min_count: float) -> frozenset[str]:
    return frozenset(user for user, count in counts.items() if count >= min_count)
