"""Drains a worker before its time limit, when it has no tasks, or when its credential expires."""

import asyncio
import logging
import math
import time
from collections.abc import Callable

_CHECK_INTERVAL = 0.5
_CLOCK_CHECK_INTERVAL = 60.0

_logger = logging.getLogger(__name__)


class WorkerLifetime:
    def __init__(
        self,
        lifetime: float | None,
        idle_timeout: float | None,
        get_metrics: Callable[[], dict[str, float]],
        start_drain: Callable[[], None],
    ) -> None:
        self._deadline = time.monotonic() + (lifetime or math.inf)
        self._idle_timeout = idle_timeout or math.inf
        self._get_metrics = get_metrics
        self._start_drain = start_drain

    async def run(self) -> None:
        last_active_time, task_count = time.monotonic(), 0.0
        while time.monotonic() < min(self._deadline, last_active_time + self._idle_timeout):
            await asyncio.sleep(_CHECK_INTERVAL)
            metrics = self._get_metrics()
            if metrics["worker_claimed_tasks"] or metrics["worker_tasks_total"] != task_count:
                last_active_time, task_count = time.monotonic(), metrics["worker_tasks_total"]
        self._start_drain()


class CredentialLifetime:
    """After `expiry_time`, the worker keeps its connections, but its tasks can open none."""

    def __init__(self, expiry_time: float, start_drain: Callable[[], None]) -> None:
        self._expiry_time = expiry_time
        self._start_drain = start_drain

    async def run(self) -> None:
        while (remaining_time := self._expiry_time - time.time()) > 0:
            await asyncio.sleep(min(remaining_time, _CLOCK_CHECK_INTERVAL))
        _logger.error("the worker's credential has expired; start it again with a new one")
        self._start_drain()
