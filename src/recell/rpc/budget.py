"""Bounds the memory that a server spends on its clients' large messages (journal/store-overload.md).

Requests and responses have half of the budget each, so that a request can wait for room for its response.
Store nodes' messages never wait: each serves a request that its sender has admitted, and two nodes that
waited for each other's budget would deadlock.
"""

import dataclasses
import heapq
import itertools
from collections.abc import Callable

MEMORY_BUDGET_BYTES = 128 << 20
MAX_UNCOUNTED_BYTES = 128 << 10
"""A message of up to this size never waits, unless it follows a larger one on its connection."""


@dataclasses.dataclass(eq=False)
class Reservation:
    size: int
    on_granted: Callable[[], object]
    is_granted: bool = False
    is_released: bool = False


class ByteBudget:
    """Grants waiting reservations as if they shared the freed bytes equally, so smaller ones overtake."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.used_bytes = 0
        self.waiting_count = 0
        self.delayed_count = 0
        self._waiting: list[tuple[float, int, Reservation]] = []
        self._sequence = itertools.count()
        # The bytes that a reservation would have received if it had always been waiting.
        self._virtual_bytes = 0.0

    def reserve_bytes(self, size: int, on_granted: Callable[[], object]) -> Reservation:
        """Unless the result `is_granted` already, `on_granted()` is called when it is."""
        reservation = Reservation(size, on_granted)
        if not self.waiting_count and self._has_room(size):
            self.used_bytes += size
            reservation.is_granted = True
        else:
            self.waiting_count += 1
            self.delayed_count += 1
            heapq.heappush(self._waiting, (self._virtual_bytes + size, next(self._sequence), reservation))
            self._grant_waiting()
        return reservation

    def release_bytes(self, reservation: Reservation) -> None:
        """End `reservation`, whether it is granted or waiting. A repeated call has no effect."""
        if reservation.is_released:
            return
        reservation.is_released = True
        if reservation.is_granted:
            self.used_bytes -= reservation.size
        else:
            self.waiting_count -= 1
        self._grant_waiting()

    def _has_room(self, size: int) -> bool:
        return self.used_bytes + size <= self.capacity or not self.used_bytes

    def _grant_waiting(self) -> None:
        while self._waiting and (self._waiting[0][2].is_released or self._has_room(self._waiting[0][2].size)):
            reservation = heapq.heappop(self._waiting)[2]
            if not reservation.is_released:
                self._virtual_bytes += reservation.size / self.waiting_count
                self.waiting_count -= 1
                self.used_bytes += reservation.size
                reservation.is_granted = True
                reservation.on_granted()


class MemoryBudget:
    def __init__(self, capacity: int = MEMORY_BUDGET_BYTES) -> None:
        self.requests = ByteBudget(capacity // 2)
        self.responses = ByteBudget(capacity // 2)

    def get_metrics(self) -> dict[str, float]:
        parts = (self.requests, self.responses)
        return {
            "rpc_budget_bytes": sum(part.capacity for part in parts),
            "rpc_budget_used_bytes": sum(part.used_bytes for part in parts),
            "rpc_waiting_messages": sum(part.waiting_count for part in parts),
            "rpc_delayed_messages_total": sum(part.delayed_count for part in parts),
        }
