"""Answers a client's questions by asking workers. Every worker is registered with every queue."""

import asyncio
import contextlib
from typing import cast

from recell.execution import protocol
from recell.execution.files.messages import LIST_ABANDONED_WRITERS
from recell.execution.queue.records import WorkerRecord
from recell.execution.queue.task_queue import TaskQueue
from recell.formats.errors import RecellError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Method, Request, Response


class WorkerQueries:
    def __init__(self, queue: TaskQueue) -> None:
        self._queue = queue

    def register(self, server: HandlerTable) -> None:
        server.register(LIST_ABANDONED_WRITERS, self._list_abandoned_writers)

    async def _list_abandoned_writers(self, directory: str, peer: Connection) -> list[str]:
        responses = await asyncio.gather(
            *(
                _call_worker(worker, protocol.LIST_OWN_ABANDONED_WRITERS, directory)
                for worker in self._queue.workers
                if directory in worker.condition.written_directories
            )
        )
        return [description for response in responses for description in response or ()]


async def _call_worker(
    worker: WorkerRecord, method: Method[Request, Response], request: Request
) -> Response | None:
    """Return None if `worker` is silent for so long that it counts as lost."""
    with contextlib.suppress(RecellError):
        return await cast(Connection, worker.peer).call(method, request, protocol.CLAIM_TIMEOUT)
    return None
