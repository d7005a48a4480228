"""A store node's part: merging equal requests, choosing workers, and replacing those that are late.

journal/hedged-file-checks.md has the measurements.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter, OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import cast

from recell.execution.files.messages import (
    HEDGE_FILE_REQUEST,
    ROUTE_FILE_REQUEST,
    SERVE_FILE_REQUEST,
    FileRequest,
    FileResponse,
)
from recell.execution.files.placement import order_workers
from recell.execution.files.responsiveness import MAX_LATENESS_AGE, PING_INTERVAL, Responsiveness
from recell.execution.queue.records import WorkerRecord
from recell.formats.digest import Digest
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.input_queue import InputQueue

MAX_ATTEMPT_COUNT = 3
# A worker that has not answered a ping for this many seconds is not asked, and nobody waits for it.
PING_TIMEOUT = 1.0
# In seconds. Where workers are scarce, the others must take a late one's shards, so it is soon asked again.
MIN_LATENESS_AGE = 60.0
# A running request is examined after this many seconds, or this fraction of its age.
MIN_POLL_INTERVAL = 0.025
RELATIVE_POLL_INTERVAL = 0.05
MAX_KEPT_RESPONSE_BYTES = 64 * 2**20
_RESPONSE_OVERHEAD_BYTES = 1024


@dataclass
class _Execution:
    """A second worker is asked once the first has taken `hedge_delay` seconds."""

    start_time: float
    hedge_delay: float = math.inf
    response: asyncio.Task[FileResponse | None] = field(init=False)


class FileRequestRouter:
    """`workers` iterates over those that are registered now. Their answers wait in `worker_input`."""

    def __init__(
        self, workers: Iterable[WorkerRecord], counters: Counter[str], worker_input: InputQueue | None = None
    ) -> None:
        self._worker_input = worker_input or InputQueue()
        self._counters = counters
        self._workers = workers
        self._executions: dict[Digest, _Execution] = {}
        self._kept_sizes = OrderedDict[Digest, int]()
        self._kept_size = 0
        self._responsiveness = Responsiveness()

    def register(self, server: HandlerTable) -> None:
        server.register(ROUTE_FILE_REQUEST, self._route_request, is_forwarded=True)
        server.register(HEDGE_FILE_REQUEST, self._hedge_request, is_forwarded=True)

    async def _route_request(self, request: FileRequest, peer: Connection) -> FileResponse | None:
        """Requests that the running execution is too old for share the next one."""
        key = request.compute_key()
        min_start_time = time.monotonic() - request.max_age
        while execution := self._executions.get(key):
            if execution.start_time > min_start_time:
                self._counters["merged_file_requests_total"] += 1
                return await asyncio.shield(execution.response)
            if execution.response.done():
                break
            await asyncio.wait([execution.response])
        self._counters["file_requests_total"] += 1
        self._kept_size -= self._kept_sizes.pop(key, 0)
        execution = self._executions[key] = _Execution(time.monotonic())
        execution.response = asyncio.create_task(self._execute_request(key, request, peer.identity.user))
        return await asyncio.shield(execution.response)

    async def _hedge_request(self, request: tuple[Digest, float], peer: Connection) -> None:
        key, hedge_delay = request
        if execution := self._executions.get(key):
            execution.hedge_delay = min(execution.hedge_delay, hedge_delay)

    async def _execute_request(self, key: Digest, request: FileRequest, user: str) -> FileResponse | None:
        workers, has_spare_workers = self._choose_workers(key, request, user)
        response = await self._ask_workers(workers, request, self._executions[key], has_spare_workers)
        if response is None:
            del self._executions[key]
            return None
        self._kept_sizes[key] = len(response.body) + _RESPONSE_OVERHEAD_BYTES
        self._kept_size += self._kept_sizes[key]
        while self._kept_size > MAX_KEPT_RESPONSE_BYTES:
            oldest_key, size = self._kept_sizes.popitem(last=False)
            self._kept_size -= size
            del self._executions[oldest_key]
        return response

    def _choose_workers(
        self, key: Digest, request: FileRequest, user: str
    ) -> tuple[list[WorkerRecord], bool]:
        """Return those to ask in order, and whether most workers have no shard of the request's group."""
        workers = {
            item.info.node_id: item
            for item in self._workers
            if (item.info.owner in (None, user) or item.info.node_id == request.node_id)
            and (not request.host or item.info.host == request.host)
        }
        if request.node_id in workers:
            return [workers[request.node_id]], False
        members = frozenset((node_id, item.info.host) for node_id, item in workers.items())
        has_spare_workers = len(workers) > 2 * request.count
        max_age = MAX_LATENESS_AGE if has_spare_workers else MIN_LATENESS_AGE
        preferred: list[WorkerRecord] = []
        doubtful: list[WorkerRecord] = []
        for node_id in order_workers(members, request.group or key, request.index, request.count):
            silent_time = self._responsiveness.get_silent_time(worker := workers[node_id])
            if silent_time < PING_TIMEOUT:
                is_late = silent_time > request.max_silent_time or self._responsiveness.was_late(
                    worker, max_age
                )
                (doubtful if is_late or worker.condition.is_quarantined else preferred).append(worker)
            if len(preferred) == MAX_ATTEMPT_COUNT:
                break
        return (preferred + doubtful)[:MAX_ATTEMPT_COUNT], has_spare_workers

    async def _ask_workers(
        self,
        workers: list[WorkerRecord],
        request: FileRequest,
        execution: _Execution,
        has_spare_workers: bool,
    ) -> FileResponse | None:
        """Ask each next worker once all earlier ones have failed or are late. The first response stands."""
        attempts: dict[asyncio.Task[bytes | None], tuple[WorkerRecord, float]] = {}

        def are_all_late(max_duration: float, max_silent_time: float) -> bool:
            return all(
                time.monotonic() - start_time > max_duration
                or self._responsiveness.get_silent_time(worker) > max_silent_time
                for worker, start_time in attempts.values()
            )

        try:
            while workers or not are_all_late(request.expected_duration, PING_TIMEOUT):
                # A substitute has nothing cached, so it gets longer.
                max_duration = min(execution.hedge_delay * len(attempts), request.expected_duration)
                if workers and are_all_late(max_duration, request.max_silent_time):
                    self._counters["hedged_file_requests_total"] += bool(attempts)
                    # One substitute would too often be slow as well, where whole machines are.
                    is_doubled = attempts and has_spare_workers and execution.hedge_delay < math.inf
                    for _ in workers[: 2 if is_doubled else 1]:
                        call = asyncio.create_task(_call_worker(workers[0], request.body))
                        attempts[call] = (workers.pop(0), time.monotonic())
                timeout = (time.monotonic() - execution.start_time) * RELATIVE_POLL_INTERVAL
                finished, _ = await asyncio.wait(
                    attempts, timeout=max(timeout, MIN_POLL_INTERVAL), return_when=asyncio.FIRST_COMPLETED
                )
                if not finished:  # This node's own backlog must not make a worker late.
                    await self._worker_input.wait_for_steps()
                for call in finished or [call for call in attempts if call.done()]:
                    _, start_time = attempts.pop(call)
                    if (body := call.result()) is not None:
                        for worker, other_time in attempts.values():
                            if other_time < max(start_time, time.monotonic() - execution.hedge_delay):
                                self._responsiveness.mark_late(worker)
                        return FileResponse(body, time.monotonic() - start_time)
                for worker, start_time in attempts.values():
                    if time.monotonic() - start_time > PING_INTERVAL:
                        self._responsiveness.start_ping(worker)
            for worker, _ in attempts.values():
                self._responsiveness.mark_late(worker)
            return None
        finally:
            for call in attempts:
                call.cancel()


async def _call_worker(worker: WorkerRecord, body: bytes) -> bytes | None:
    with contextlib.suppress(RecellError):
        return await cast(Connection, worker.peer).call(SERVE_FILE_REQUEST, body, timeout=None)
    return None
