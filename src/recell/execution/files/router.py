"""A store node's part: merging equal requests, choosing workers, and replacing those that do not answer."""

import asyncio
import bisect
import contextlib
import functools
import time
from collections import Counter, OrderedDict
from collections.abc import Iterable
from typing import NamedTuple, cast

from recell.execution.files.messages import (
    PING_FILE_SERVER,
    ROUTE_FILE_REQUEST,
    SERVE_FILE_REQUEST,
    FileRequest,
)
from recell.execution.queue.records import WorkerRecord
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

MAX_ATTEMPT_COUNT = 3
PING_INTERVAL = 0.25
PING_TIMEOUT = 1.0
# An idle worker that is paused or cut off stays registered. It is passed over for this many seconds.
STALL_MEMORY_DURATION = 60.0
MAX_KEPT_RESPONSE_BYTES = 64 * 2**20
_RESPONSE_OVERHEAD_BYTES = 1024


class _Execution(NamedTuple):
    start_time: float
    response: asyncio.Task[bytes | None]


class FileRequestRouter:
    """`workers` iterates over those that are registered at the moment."""

    def __init__(self, workers: Iterable[WorkerRecord], counters: Counter[str]) -> None:
        self._counters = counters
        self._workers = workers
        self._executions: dict[Digest, _Execution] = {}
        self._kept_sizes = OrderedDict[Digest, int]()
        self._kept_size = 0
        self._stall_times: dict[str, float] = {}

    def register(self, server: HandlerTable) -> None:
        server.register(ROUTE_FILE_REQUEST, self._route_request, is_forwarded=True)

    async def _route_request(self, request: FileRequest, peer: Connection) -> bytes | None:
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
        response = asyncio.create_task(self._execute_request(key, request, peer.identity.user))
        self._executions[key] = _Execution(time.monotonic(), response)
        return await asyncio.shield(response)

    async def _execute_request(self, key: Digest, request: FileRequest, user: str) -> bytes | None:
        response = await self._ask_workers(self._choose_workers(key, request, user), request)
        if response is None:
            del self._executions[key]
            return None
        self._kept_sizes[key] = len(response) + _RESPONSE_OVERHEAD_BYTES
        self._kept_size += self._kept_sizes[key]
        while self._kept_size > MAX_KEPT_RESPONSE_BYTES:
            oldest_key, size = self._kept_sizes.popitem(last=False)
            self._kept_size -= size
            del self._executions[oldest_key]
        return response

    def _choose_workers(self, key: Digest, request: FileRequest, user: str) -> list[WorkerRecord]:
        """Every store node computes the same order, so the shards of a set go to different workers.

        Each goes to the same worker every time, which has the inodes and the ACLs of its files cached.
        """
        workers = {
            item.info.node_id: item
            for item in self._workers
            if (item.info.owner in (None, user) or item.info.node_id == request.node_id)
            and (not request.host or item.info.host == request.host)
        }
        if request.node_id in workers:
            return [workers[request.node_id]]
        ring = sorted(workers, key=_hash_node_id)
        start = bisect.bisect(ring, request.group or key, key=_hash_node_id) + request.index
        attempt_count = min(MAX_ATTEMPT_COUNT, len(ring))
        offsets = (attempt * len(ring) // attempt_count for attempt in range(attempt_count))
        min_time = time.monotonic() - STALL_MEMORY_DURATION
        self._stall_times = {node_id: item for node_id, item in self._stall_times.items() if item > min_time}
        chosen = [workers[ring[(start + offset) % len(ring)]] for offset in offsets]
        return sorted(
            chosen, key=lambda item: item.condition.is_quarantined or item.info.node_id in self._stall_times
        )

    async def _ask_workers(self, workers: list[WorkerRecord], request: FileRequest) -> bytes | None:
        """Ask each next worker when the previous one has failed, stopped or taken too long."""
        calls: set[asyncio.Task[bytes | None]] = set()
        with contextlib.ExitStack() as cleanup:
            for worker in workers:
                call = asyncio.create_task(_call_worker(worker, request.body))
                stall = asyncio.create_task(_wait_for_stall(worker, request.expected_duration))
                cleanup.callback(call.cancel)
                cleanup.callback(stall.cancel)
                calls.add(call)
                while call in calls and not stall.done():
                    await asyncio.wait([stall, *calls], return_when=asyncio.FIRST_COMPLETED)
                    for finished in [item for item in calls if item.done()]:
                        if (response := finished.result()) is not None:
                            return response
                        calls.remove(finished)
                if stall.done():
                    self._stall_times[worker.info.node_id] = time.monotonic()
        return None


@functools.lru_cache(maxsize=2**14)
def _hash_node_id(node_id: str) -> Digest:
    return hash_parts(node_id.encode())


async def _call_worker(worker: WorkerRecord, body: bytes) -> bytes | None:
    with contextlib.suppress(RecellError):
        return await cast(Connection, worker.peer).call(SERVE_FILE_REQUEST, body, timeout=None)
    return None


async def _wait_for_stall(worker: WorkerRecord, max_duration: float) -> None:
    """Return when `worker` is paused or cut off, or after `max_duration` seconds, in case its mount hangs."""
    with contextlib.suppress(RecellError, TimeoutError):
        async with asyncio.timeout(max_duration):
            while True:
                await asyncio.sleep(PING_INTERVAL)
                await cast(Connection, worker.peer).call(PING_FILE_SERVER, None, PING_TIMEOUT)
