"""Decides which lanes may oversubscribe a worker whose slots are all busy (journal/fair-shares.md)."""

from collections.abc import Callable

from recell.execution.protocol import ExtraSlotOffer, GroupId
from recell.execution.queue.fair_share import FairShare
from recell.execution.queue.records import Lane, WorkerRecord
from recell.execution.queue.task_costs import TaskCosts
from recell.execution.queue.usage import SLOT_SECONDS_PER_SLOT

# The limit in seconds on each task of a short lane, and on its backlog per slot.
MAX_SHORT_DURATION = 2.0
# The seconds that a task of unknown cost adds to its backlog.
DEFAULT_TASK_COST = 0.05


class ShortWork:
    """`get_slot_share` returns the part of all slots that this queue's calls of a lane can expect."""

    def __init__(self, lanes: FairShare, costs: TaskCosts, get_slot_share: Callable[[Lane], float]) -> None:
        self._lanes = lanes
        self._costs = costs
        self._get_slot_share = get_slot_share

    def is_short(self, lane: Lane) -> bool:
        """Return whether `lane` has little work queued, and its user has had less than an equal share."""
        if not lane.queued_count or lane.needs_regular_slots or lane.group.resources:
            return False
        slot_count = self._get_slot_share(lane)
        task_cost = self._costs.get_own_cost(lane.group.id) or DEFAULT_TASK_COST
        max_usage = max(self._lanes.get_equal_share(slot_count) * SLOT_SECONDS_PER_SLOT, MAX_SHORT_DURATION)
        return (
            max(task_cost, lane.running_time) <= MAX_SHORT_DURATION
            and lane.queued_count * task_cost <= MAX_SHORT_DURATION * max(slot_count, 1)
            and self._lanes.usage.get_slot_seconds(lane.charged_user) < max_usage
        )

    def list_lanes(self) -> list[Lane]:
        """Return the short lanes, those with the smallest backlogs first."""
        lanes = [lane for lane in self._lanes if self.is_short(lane)]
        return sorted(lanes, key=lambda lane: lane.queued_count)

    def find_lane(self, worker: WorkerRecord, offer: ExtraSlotOffer) -> Lane | None:
        for lane in self.list_lanes():
            if offer.accepts_lease(lane.charged_user, lane.depth) and lane.find_backlog(worker):
                return lane
        return None

    def require_regular_slots(self, group_id: GroupId) -> None:
        for lane in self._lanes.get_group_lanes(group_id):
            lane.needs_regular_slots = True
