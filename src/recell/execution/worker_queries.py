"""Answers a client's questions by asking workers. Every worker is registered with every queue."""

import asyncio
import contextlib
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable
from typing import cast

from recell.execution import protocol
from recell.execution.files.messages import (
    COMPARE_WORKER_PATHS,
    LIST_ABANDONED_WRITERS,
    SELECT_PRESENT_PATHS,
    PathComparison,
)
from recell.execution.files.presence import strip_inode
from recell.execution.profiling.messages import READ_OUTPUT, READ_OWN_OUTPUT, OutputRequest, OutputResponse
from recell.execution.queue.records import WorkerRecord
from recell.execution.queue.task_queue import TaskQueue
from recell.formats.errors import RecellError
from recell.formats.trace import AbandonedWriter
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method, Request, Response

MAX_WITNESS_COUNT = 5
# A worker whose own mount hangs is left out of a comparison after this many seconds.
WITNESS_TIMEOUT = 2.0
MAX_SHARED_COMPARISON_COUNT = 64
# All workers together send at most three times this many bytes of output for one request.
MAX_OUTPUT_SIZE = 16 << 20
# A worker's answer is lost after this many seconds, and the other workers' output is delayed by as much.
OUTPUT_TIMEOUT = 5.0


class WorkerQueries:
    """`edit_queue` returns `queue` for a change that has instructions."""

    def __init__(self, queue: TaskQueue, edit_queue: Callable[[], TaskQueue]) -> None:
        self._queue = queue
        self._edit_queue = edit_queue
        # By user and paths: when the latest comparison began, and whether no witness had any of the paths.
        self._comparisons: dict[tuple[str, frozenset[str]], tuple[float, asyncio.Future[bool]]] = {}

    def register(self, server: HandlerTable) -> None:
        server.register(LIST_ABANDONED_WRITERS, self._list_abandoned_writers, is_forwarded=True)
        server.register(COMPARE_WORKER_PATHS, self._compare_paths, is_forwarded=True)
        server.register(READ_OUTPUT, self._read_output, is_forwarded=True)

    async def _read_output(self, request: OutputRequest, peer: Connection) -> OutputResponse:
        workers, merged = list(self._queue.workers), OutputResponse()
        request.max_size = MAX_OUTPUT_SIZE // max(len(workers), 1)
        calls = (_call_worker(item, READ_OWN_OUTPUT, request, OUTPUT_TIMEOUT) for item in workers)
        for response in filter(None, await asyncio.gather(*calls)):
            merged.texts += response.texts
            merged.running_count += response.running_count
            merged.omitted_size += response.omitted_size
        return merged

    async def _list_abandoned_writers(self, directory: str, peer: Connection) -> list[AbandonedWriter]:
        workers = [item for item in self._queue.workers if item.condition.written_directories]
        responses = await asyncio.gather(*(self._list_own_writers(item, directory) for item in workers))
        return [writer for response in responses for writer in response]

    async def _list_own_writers(self, worker: WorkerRecord, directory: str) -> list[AbandonedWriter]:
        """A worker without claims sends no heartbeats. If it stayed, each request would wait for it."""
        method = protocol.LIST_OWN_ABANDONED_WRITERS
        response = await _call_worker(worker, method, directory, protocol.CLAIM_TIMEOUT)
        if response is None and not worker.claims:
            self._edit_queue().expire_worker(worker)
        return response or []

    async def _compare_paths(self, request: PathComparison, peer: Connection) -> tuple[list[str], list[str]]:
        """All tasks of a map may lack one path. If no witness had it, they share that comparison."""
        loop, paths = asyncio.get_running_loop(), frozenset(itertools.chain(*request.path_lists))
        key = peer.identity.user, paths
        start_time, is_absent = self._comparisons.get(key, (-math.inf, None))
        if is_absent and loop.time() - start_time < request.max_age and await asyncio.shield(is_absent):
            return [""] * len(request.path_lists), list(paths)
        self._comparisons.pop(key, None)
        self._comparisons[key] = loop.time(), (is_absent := loop.create_future())
        if len(self._comparisons) > MAX_SHARED_COMPARISON_COUNT:
            del self._comparisons[next(iter(self._comparisons))]
        absent_paths: list[str] = []
        try:
            missing_paths, absent_paths = await self._ask_witnesses(request, list(paths), peer.identity.user)
        finally:
            is_absent.set_result(len(absent_paths) == len(paths))
        return missing_paths, absent_paths

    async def _ask_witnesses(
        self, request: PathComparison, paths: list[str], user: str
    ) -> tuple[list[str], list[str]]:
        """A path that the worker has by now was created meanwhile, and is not held against it."""
        workers = [item for item in self._queue.workers if item.info.owner in (None, user)]
        suspects = [item for item in workers if item.info.node_id == request.node_id][:1]
        others = [item for item in workers if item not in suspects and not item.condition.is_quarantined]
        hosts = {item.info.host for item in suspects}
        others = [item for item in others if item.info.host not in hosts] or others
        witnesses = random.sample(others, min(len(others), MAX_WITNESS_COUNT))
        responses = await asyncio.gather(
            *(
                _call_worker(item, SELECT_PRESENT_PATHS, paths, WITNESS_TIMEOUT)
                for item in suspects + witnesses
            )
        )
        answers = [item for item in responses[len(suspects) :] if item is not None]
        counts = Counter(path for answer in answers for path in answer)
        shared_paths = {path for path, count in counts.items() if 2 * count > len(answers)}
        lacked_paths = shared_paths.difference(*filter(None, responses[: len(suspects)]))
        missing_paths = [
            strip_inode(next(filter(lacked_paths.__contains__, items), "")) for items in request.path_lists
        ]
        if suspects and (examples := list(filter(None, missing_paths))):
            reason = f"{request.task_name} did not find {examples[0]}, which other workers have"
            self._edit_queue().health.report_fault(suspects[0], protocol.Fault(reason, len(examples)))
        return missing_paths, [path for path in paths if answers and not counts[path]]


async def _call_worker(
    worker: WorkerRecord, method: Method[Request, Response], request: Request, timeout: float
) -> Response | None:
    """Return None if `worker` does not answer within `timeout`."""
    with contextlib.suppress(RecellError):
        return await cast(Connection, worker.peer).call(method, request, timeout)
    return None
