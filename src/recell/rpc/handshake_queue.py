"""Schedules a server's TLS handshakes, each of which costs as much CPU time as dozens of requests."""

import asyncio
import enum
import heapq
import itertools
import time
from collections.abc import Callable

MAX_SLICE_DURATION = 0.05


class Priority(enum.IntEnum):
    STORE_NODE = 0
    """Its probes decide whether this node is declared down."""
    STARTED = 1
    """Finishing these first keeps the work on their first steps from being lost to a timeout."""
    NEW = 2


class HandshakeQueue:
    """In each iteration of the event loop, runs steps for as long as the rest of that iteration took.

    Handshakes therefore get half of a busy loop and all of an idle one.
    """

    def __init__(self) -> None:
        self._steps: list[tuple[Priority, int, Callable[[], None]]] = []
        self._sequence_numbers = itertools.count()
        self._is_scheduled = False

    def add_step(self, priority: Priority, run_step: Callable[[], None]) -> None:
        heapq.heappush(self._steps, (priority, next(self._sequence_numbers), run_step))
        self._schedule_slice()

    def _schedule_slice(self) -> None:
        if self._steps and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_slice, time.monotonic())

    def _run_slice(self, schedule_time: float) -> None:
        now = time.monotonic()
        deadline = now + min(now - schedule_time, MAX_SLICE_DURATION)
        try:
            while self._steps:
                heapq.heappop(self._steps)[-1]()
                if time.monotonic() >= deadline:
                    break
        finally:
            self._is_scheduled = False
            self._schedule_slice()
