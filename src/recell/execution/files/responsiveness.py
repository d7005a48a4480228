"""What a store node knows of how promptly its workers serve file requests."""

import asyncio
import contextlib
import time
from typing import cast

from recell.execution.files.messages import PING_FILE_SERVER
from recell.execution.queue.records import WorkerRecord
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection

# In seconds: the time between an answered ping and the next, and for which lateness is remembered.
PING_INTERVAL = 0.1
MAX_LATENESS_AGE = 1800.0


class Responsiveness:
    """An idle worker that is paused or cut off stays registered, so only its unanswered ping shows that."""

    def __init__(self) -> None:
        self._pings: dict[WorkerRecord, asyncio.Task[None]] = {}
        self._ping_times: dict[WorkerRecord, float] = {}
        self._late_times: dict[WorkerRecord, float] = {}

    def start_ping(self, worker: WorkerRecord) -> None:
        """Do nothing if the previous ping is unanswered, or was answered within PING_INTERVAL."""
        if worker not in self._pings:
            self._ping_times[worker] = time.monotonic()
            self._pings[worker] = asyncio.create_task(self._ping_worker(worker))

    def get_silent_time(self, worker: WorkerRecord) -> float:
        """Return the seconds for which a ping of `worker` has been unanswered."""
        return time.monotonic() - self._ping_times[worker] if worker in self._ping_times else 0.0

    def mark_late(self, worker: WorkerRecord) -> None:
        items = self._late_times.items()
        self._late_times = {other: item for other, item in items if self.was_late(other, MAX_LATENESS_AGE)}
        self._late_times[worker] = time.monotonic()

    def was_late(self, worker: WorkerRecord, max_age: float) -> bool:
        late_time = self._late_times.get(worker)
        return late_time is not None and time.monotonic() - late_time < max_age

    async def _ping_worker(self, worker: WorkerRecord) -> None:
        with contextlib.suppress(RecellError):
            await cast(Connection, worker.peer).call(PING_FILE_SERVER, None, timeout=None)
        del self._ping_times[worker]
        await asyncio.sleep(PING_INTERVAL)
        del self._pings[worker]
