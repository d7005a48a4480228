"""The measured cost of each group's tasks, and the lease sizes that follow from it."""

from collections import OrderedDict

from recell.execution.protocol import LEASE_DURATION, MAX_LEASE_SIZE, GroupId

MAX_GROUP_COUNT = 4096
# A short backlog is spread over the workers, but not in leases that cost more to send than to run.
MIN_LEASE_FRACTION = 0.125


class TaskCosts:
    """A decaying mean of the seconds for which a task occupies a slot, over the reports of all workers."""

    def __init__(self) -> None:
        self._totals: OrderedDict[GroupId, tuple[float, float]] = OrderedDict()

    def record_cost(self, group_id: GroupId, task_cost: float, task_count: int) -> None:
        """Earlier reports lose half their weight for this one, and half again per LEASE_DURATION in it."""
        duration = task_cost * task_count
        decay = 0.5 ** (1 + duration / LEASE_DURATION)
        total_duration, total_count = self._totals.pop(group_id, (0.0, 0.0))
        self._totals[group_id] = (total_duration * decay + duration, total_count * decay + task_count)
        if len(self._totals) > MAX_GROUP_COUNT:
            self._totals.popitem(last=False)

    def discard_cost(self, group_id: GroupId) -> None:
        self._totals.pop(group_id, None)

    def get_lease_size(self, group_id: GroupId, even_share: int) -> int:
        """Return 1 for a group of unknown cost. `even_share` is the group's backlog per worker slot."""
        if group_id not in self._totals:
            return 1
        duration, task_count = self._totals[group_id]
        full_size = min(round(LEASE_DURATION * task_count / duration), MAX_LEASE_SIZE)
        return max(1, min(full_size, max(even_share, int(full_size * MIN_LEASE_FRACTION))))
