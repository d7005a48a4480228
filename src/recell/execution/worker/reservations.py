"""Saves a worker's resources for a large task, which would otherwise starve (journal/task-resources.md)."""

from collections.abc import Collection, Hashable

from recell.execution.demand import count_fitting, subtract_demands
from recell.execution.protocol import FreeResources, Grant, Reservation
from recell.execution.worker.capacity import Capacity


class Reservations:
    """Each queue may ask for one reservation, and the oldest is in force.

    It withholds nothing that cannot help it. While another large task is the obstacle, default tasks still
    start. While a blocked parent is, every task does, since the parent may be waiting for it.
    `counted` is a live view of the leases that are not about to end.
    A queue whose tasks did not fit sends no wake-up for them, so it is asked again after each release.
    """

    def __init__(self, capacity: Capacity, counted: Collection[Hashable]) -> None:
        self._capacity = capacity
        self._counted = counted
        self._reservations: dict[Hashable, Reservation] = {}
        self._release_count = 0
        self._pull_release_counts: dict[Hashable, int] = {}
        self._oversized_queues: dict[Hashable, None] = {}

    def record_release(self) -> None:
        self._release_count += 1

    def start_pull(self, queue: Hashable) -> tuple[FreeResources, FreeResources | None]:
        """Return `free` and `nested_free` of a PullRequest."""
        self._pull_release_counts[queue] = self._release_count
        self._oversized_queues.pop(queue, None)
        nested_free = self.compute_free(queue, is_nested=True) if self._capacity.has_lent_resources else None
        return self.compute_free(queue, is_nested=False), nested_free

    def record_grant(self, queue: Hashable, grant: Grant) -> None:
        """A reservation that has been used yields to those of the other queues."""
        is_used = any(lease.resources for lease in grant.leases)
        if (is_used or not grant.reservation) and queue in self._reservations:
            del self._reservations[queue]
            self.record_release()
        if grant.reservation:
            self._reservations[queue] = grant.reservation
        if grant.has_oversized_tasks:
            self._oversized_queues[queue] = None

    def remove_queue(self, queue: Hashable) -> None:
        self._reservations.pop(queue, None)
        self._pull_release_counts.pop(queue, None)
        self._oversized_queues.pop(queue, None)

    def list_queues_to_retry(self) -> list[Hashable]:
        counts = self._pull_release_counts
        return [queue for queue in self._oversized_queues if counts.get(queue) != self._release_count]

    def find_ready_queue(self) -> Hashable | None:
        """Return the queue of the reservation in force, if its task fits now."""
        for queue, reservation in self._reservations.items():
            return queue if self._fits_beside(reservation, self._list_active()) else None
        return None

    def compute_free(self, queue: Hashable | None, is_nested: bool) -> FreeResources:
        """Return what `queue` may fill. Only default leases are prefetched."""
        capacity, active = self._capacity, self._list_active()
        amounts = capacity.compute_free(active, is_nested)
        default_amounts = capacity.compute_free(self._counted, is_nested)
        reservation = next(iter(self._reservations.values()), None)
        if reservation and (queue is None or queue is not self.find_ready_queue()):
            if self._fits_beside(reservation, ()):
                amounts = subtract_demands(amounts, [reservation.demand])
            if self._fits_beside(reservation, active & capacity.demands.keys()):
                default_amounts = subtract_demands(default_amounts, [reservation.demand])
        return FreeResources(amounts, count_fitting(capacity.default_demand, default_amounts))

    def _list_active(self) -> set[Hashable]:
        return self._capacity.running.union(self._counted)

    def _fits_beside(self, reservation: Reservation, leases: Collection[Hashable]) -> bool:
        return (
            count_fitting(reservation.demand, self._capacity.compute_free(leases, reservation.is_nested)) > 0
        )
