"""The measured cost of each group's tasks."""

from collections import OrderedDict

from recell.execution.protocol import FUNCTION_ID_SIZE, LEASE_DURATION, GroupId

MAX_GROUP_COUNT = 4096


class TaskCosts:
    """A decaying mean of the seconds for which a task occupies a slot, over the reports of all workers."""

    def __init__(self) -> None:
        # By group id, and by function id for the function's last reported group.
        self._totals: OrderedDict[bytes, tuple[float, float]] = OrderedDict()
        self._undecayed_totals: OrderedDict[GroupId, tuple[float, float]] = OrderedDict()
        self._parent_functions: OrderedDict[bytes, None] = OrderedDict()

    def record_cost(self, group_id: GroupId, task_cost: float, task_count: int) -> None:
        """Earlier reports lose half their weight for this one, and half again per LEASE_DURATION in it."""
        duration = task_cost * task_count
        if not duration > 0:
            return
        decay = 0.5 ** (1 + duration / LEASE_DURATION)
        total_duration, total_count = self._totals.get(group_id, (0.0, 0.0))
        self.discard_cost(group_id)
        for key in (group_id, group_id[:FUNCTION_ID_SIZE]):
            self._totals[key] = (total_duration * decay + duration, total_count * decay + task_count)
        total_duration, total_count = self._undecayed_totals.pop(group_id, (0.0, 0.0))
        self._undecayed_totals[group_id] = (total_duration + duration, total_count + task_count)
        for totals in (self._totals, self._undecayed_totals):
            while len(totals) > MAX_GROUP_COUNT:
                totals.popitem(last=False)

    def record_parent(self, group_id: GroupId) -> None:
        """Record that a task of `group_id` has waited for nested tasks, which its cost then includes."""
        self._parent_functions[group_id[:FUNCTION_ID_SIZE]] = None
        if len(self._parent_functions) > MAX_GROUP_COUNT:
            self._parent_functions.popitem(last=False)

    def get_own_cost(self, group_id: GroupId) -> float | None:
        """Return the estimated cost, or None if it is unknown or includes waits for nested tasks."""
        is_parent = group_id[:FUNCTION_ID_SIZE] in self._parent_functions
        return None if is_parent else self.get_cost(group_id, may_estimate=True)

    def get_mean_cost(self, group_id: GroupId) -> float:
        """Return the mean over all reports, which one slow worker hardly changes, or 0 without any."""
        total_duration, total_count = self._undecayed_totals.get(group_id, (0.0, 1.0))
        return total_duration / total_count

    def discard_cost(self, group_id: GroupId) -> None:
        self._totals.pop(group_id, None)
        self._totals.pop(group_id[:FUNCTION_ID_SIZE], None)

    def get_cost(self, group_id: GroupId, *, may_estimate: bool) -> float | None:
        """With `may_estimate`, a group with no report has the cost of its function's last group."""
        totals = self._totals.get(group_id)
        if totals is None and may_estimate:
            totals = self._totals.get(group_id[:FUNCTION_ID_SIZE])
        return None if totals is None else totals[0] / totals[1]
