"""What the leases of a worker may occupy at one time."""

from collections.abc import Hashable


class Capacity:
    """Each running lease occupies one of `slot_count` slots. Waiting leases start in the order of arrival."""

    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count
        self.running: set[Hashable] = set()
        self._waiting: dict[Hashable, None] = {}

    def request_slot(self, lease: Hashable) -> bool:
        """Return whether `lease` runs now. Otherwise it waits until `release_slot` returns it."""
        if len(self.running) < self.slot_count:
            self.running.add(lease)
        else:
            self._waiting[lease] = None
        return lease in self.running

    def force_slot(self, lease: Hashable) -> None:
        """Count `lease` as running, even if that oversubscribes the slots."""
        self.running.add(lease)

    def release_slot(self, lease: Hashable) -> list[Hashable]:
        """End the running or the waiting of `lease`, and return the waiting leases that run now."""
        self.running.discard(lease)
        self._waiting.pop(lease, None)
        successors = list(self._waiting)[: max(self.slot_count - len(self.running), 0)]
        for successor in successors:
            del self._waiting[successor]
            self.running.add(successor)
        return successors
