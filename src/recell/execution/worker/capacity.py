"""What the leases of a worker may occupy at one time."""

from collections import Counter
from collections.abc import Hashable

from recell.execution.protocol import ExtraSlotOffer

# A user may have one extra slot per this many regular ones, rounded up.
SLOTS_PER_EXTRA_SLOT = 4
# This many users can have all their extra slots at once, so a task that turns out long blocks nobody else.
MAX_EXTRA_USER_COUNT = 3


class Capacity:
    """Each running lease occupies one of `slot_count` slots. Waiting leases start in the order of arrival.

    `extra_leases` run beyond `slot_count`. The oldest takes over the next slot that becomes free, so an
    extra slot is an advance on a regular one, and a task that turns out long need not be killed.
    """

    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count
        self.running: set[Hashable] = set()
        self.extra_leases: dict[Hashable, None] = {}
        self._waiting: dict[Hashable, None] = {}
        self._users: dict[Hashable, str] = {}
        self._blocked_extra_leases: set[Hashable] = set()

    def add_lease(self, lease: Hashable, user: str, is_extra: bool) -> None:
        self._users[lease] = user
        if is_extra:
            self.extra_leases[lease] = None
            self.running.add(lease)
            self._promote_extra_leases()

    def remove_lease(self, lease: Hashable) -> None:
        """Forget `lease`. `release_slot` frees its slot."""
        self._users.pop(lease, None)
        self._blocked_extra_leases.discard(lease)

    def request_slot(self, lease: Hashable) -> bool:
        """Return whether `lease` runs now. Otherwise it waits until `release_slot` returns it."""
        if lease in self.running or len(self.running) < self.slot_count:
            self.running.add(lease)
        else:
            self._waiting[lease] = None
        return lease in self.running

    def block_lease(self, lease: Hashable) -> None:
        """If `lease` has an extra slot, its nested tasks may have that once it is released."""
        if lease in self.extra_leases:
            self._blocked_extra_leases.add(lease)

    def force_slot(self, lease: Hashable) -> None:
        """Count `lease` as running, even if that oversubscribes the slots."""
        self.running.add(lease)
        if lease in self._blocked_extra_leases:
            self._blocked_extra_leases.remove(lease)
            self.extra_leases[lease] = None
            self._promote_extra_leases()

    def release_slot(self, lease: Hashable) -> list[Hashable]:
        """End the running or the waiting of `lease`, and return the waiting leases that run now."""
        self.running.discard(lease)
        self._waiting.pop(lease, None)
        self.extra_leases.pop(lease, None)
        self._promote_extra_leases()
        successors = list(self._waiting)[: max(self.slot_count - len(self.running), 0)]
        for successor in successors:
            del self._waiting[successor]
            self.running.add(successor)
        return successors

    def create_extra_offer(self) -> ExtraSlotOffer | None:
        """Exclude the users who have all their extra slots, or an equal share of the regular ones."""
        user_limit = -(-self.slot_count // SLOTS_PER_EXTRA_SLOT)
        if len(self.extra_leases) >= MAX_EXTRA_USER_COUNT * user_limit:
            return None
        extra_counts = Counter(
            self._users[lease] for lease in (*self.extra_leases, *self._blocked_extra_leases)
        )
        regular_counts = Counter(self._users.values()) - extra_counts
        equal_share = self.slot_count / max(len(regular_counts), 2)
        excluded_users = {user for user, count in regular_counts.items() if count >= equal_share}
        excluded_users |= {user for user, count in extra_counts.items() if count >= user_limit}
        return ExtraSlotOffer(frozenset(excluded_users), accepts_nested=bool(self._blocked_extra_leases))

    def _promote_extra_leases(self) -> None:
        while self.extra_leases and len(self.running) - len(self.extra_leases) < self.slot_count:
            del self.extra_leases[next(iter(self.extra_leases))]
