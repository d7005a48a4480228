"""Decides which lanes fit into a worker's free resources, and for which one it should save them.

A worker that took small tasks whenever a slot became free would never have room for a large one. So a lane
that has its turn and does not fit gets a reservation (worker/reservations.py).
"""

import math

from recell.execution.demand import (
    SLOTS,
    compute_default_demand,
    compute_demand,
    count_fitting,
    subtract_demands,
)
from recell.execution.protocol import FreeResources, PullRequest, Reservation
from recell.execution.queue.records import Lane, WorkerRecord

# A lane has one reservation per queued task, and one more each time that its wait doubles from this many
# seconds, because the workers with the first ones may be running long tasks.
RESERVATION_GROWTH_DELAY = 2.0


class Admission:
    """Answers one PullRequest of `worker`."""

    def __init__(self, worker: WorkerRecord, request: PullRequest) -> None:
        self._worker = worker
        self._free, self._nested_free = request.free, request.nested_free
        worker.remaining_time, worker.oversized_lanes = request.remaining_time, set()
        self._reserved_lane, worker.reserved_lane = worker.reserved_lane, None
        if self._reserved_lane:
            self._reserved_lane.reserving_workers.discard(worker)

    def take_reserved_lane(self) -> Lane | None:
        """Return the lane of the worker's reservation once. It keeps its turn until it has had a lease."""
        lane, self._reserved_lane = self._reserved_lane, None
        return lane if lane and lane.find_backlog(self._worker) else None

    def admit_lease(self, lane: Lane) -> bool:
        """Take the resources for a lease of `lane`, or else exclude `lane` until the worker's next pull."""
        worker, free = self._worker, (self._nested_free if lane.depth else None) or self._free
        if free is None:
            return True
        demand = compute_demand(lane.group.resources, worker.info)
        if count_fitting(demand, free.amounts) if demand else free.default_count > 0:
            self._free = self._subtract_demand(self._free, demand)
            self._nested_free = self._subtract_demand(self._nested_free, demand)
            return True
        worker.oversized_lanes.add(lane)
        if demand and worker.reserved_lane is None and _needs_reservation(lane):
            worker.reserved_lane = lane
            lane.reserving_workers.add(worker)
        return False

    def get_reservation(self) -> Reservation | None:
        lane = self._worker.reserved_lane
        demand = lane and compute_demand(lane.group.resources, self._worker.info)
        return Reservation(demand, bool(lane.depth)) if lane and demand else None

    def _subtract_demand(
        self, free: FreeResources | None, demand: dict[str, float] | None
    ) -> FreeResources | None:
        demand = demand or compute_default_demand(self._worker.info)
        return free and FreeResources(
            subtract_demands(free.amounts, [demand]), free.default_count - int(demand[SLOTS])
        )


def _needs_reservation(lane: Lane) -> bool:
    count = sum(not worker.is_lost for worker in lane.reserving_workers)
    return count < lane.queued_count + int(math.log2(1 + lane.idle_time / RESERVATION_GROWTH_DELAY))
