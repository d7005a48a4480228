"""Runs one GC cycle or fsck at a time, and lets equal requests share one."""

import asyncio
import dataclasses
import weakref
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar

from recell.cluster.store_router import MAX_RETRY_DELAY
from recell.formats.errors import ClusterUnavailableError

Report = TypeVar("Report")


@dataclasses.dataclass
class _Group:
    """The callers that have one request. `outcome` is that of the execution numbered `finished_number`."""

    lock: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)
    started_number: int = 0
    finished_number: int = 0
    outcome: Any = None


class RequestQueue:
    """fsck is queued too, because it would report what a concurrent cycle deletes as missing."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._groups = weakref.WeakValueDictionary[Hashable, _Group]()
        self._retry_time = 0.0

    async def run_request(self, request: Hashable, execute: Callable[[], Awaitable[Report]]) -> Report:
        """Return the report of an execution of `request` that began after this call."""
        group, loop = self._groups.setdefault(request, _Group()), asyncio.get_running_loop()
        required_number = group.started_number + 1
        async with group.lock:
            if group.finished_number < required_number:
                async with self._lock:
                    # The callers of an aborted execution retry within this time, and then share the next one.
                    await asyncio.sleep(self._retry_time - loop.time())
                    group.started_number += 1
                    try:
                        group.outcome = await execute()
                    except ClusterUnavailableError as error:
                        group.outcome, self._retry_time = error, loop.time() + MAX_RETRY_DELAY
                    group.finished_number = group.started_number
            if isinstance(group.outcome, ClusterUnavailableError):
                raise group.outcome
            report: Report = group.outcome
            return report
