"""The part of a client, or of a worker that needs the digest of a large file."""

import asyncio
import contextlib
import math
import time
from typing import TypeVar

from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.concurrency import run_concurrently
from recell.execution.files.messages import HEDGE_FILE_REQUEST, ROUTE_FILE_REQUEST, FileRequest, FileResponse
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import RecellError
from recell.rpc.method import Method

# In seconds, for up to this many shards and paths. More may queue, and would take the client longer too.
EXPECTED_CHECK_DURATION = 10.0
EXPECTED_SHARD_COUNT = 32
EXPECTED_PATH_COUNT = 64_000
EXPECTED_HASH_DURATION = 120.0
# A shard is late once this fraction has finished, and it has taken this much longer than they did.
MAJORITY = 0.6
MAX_RELATIVE_LAG = 0.5
MIN_LAG = 0.05
MAX_SILENT_TIME = 0.15
MAX_PENDING_REQUESTS = 64
# Workers that need the same file then divide its ranges between them.
MAX_PENDING_OWN_REQUESTS = 4
# A task has probably read only a part of more ranges than this, so its worker's page cache does not help.
MAX_OWN_REQUEST_COUNT = 64

T = TypeVar("T")
R = TypeVar("R")


class ClusterFileWorkers:
    """A FileWorkers. On a worker, `node_id` is its own: it has the files of its tasks in its page cache."""

    def __init__(self, store: EventLoopStore, node_id: str = "") -> None:
        self.is_worker = bool(node_id)
        self._store = store
        self._node_id = node_id

    def send_checks(
        self, requests: list[bytes], start_time: float, host: str = "", path_count: int = 0
    ) -> list[bytes | None]:
        return self._store.run(self._send_checks(requests, start_time, host, path_count))

    def send_hashes(self, requests: list[bytes]) -> list[bytes | None]:
        return self._store.run(self._send_hashes(requests)) if requests else []

    async def _send_checks(
        self, bodies: list[bytes], start_time: float, host: str, path_count: int
    ) -> list[bytes | None]:
        """The slowest shard sets the wait, so one that is far behind the others goes to a second worker."""
        group, max_age = hash_parts(bodies[0]), time.monotonic() - start_time
        duration = EXPECTED_CHECK_DURATION * max(
            len(bodies) / EXPECTED_SHARD_COUNT, path_count / EXPECTED_PATH_COUNT, 1
        )
        requests = [
            FileRequest(body, max_age, duration, "", group, index, host, len(bodies), MAX_SILENT_TIME)
            for index, body in enumerate(bodies)
        ]
        checks = {asyncio.create_task(self._send_request(request)): request for request in requests}
        hedging = asyncio.create_task(self._hedge_late_checks(checks))
        try:
            return [response.body if response else None for response in await asyncio.gather(*checks)]
        finally:
            for task in (hedging, *checks):
                task.cancel()

    async def _hedge_late_checks(self, checks: dict[asyncio.Task[FileResponse | None], FileRequest]) -> None:
        """Tell the stores of the pending `checks` how long the others took. Only a client sees all shards."""
        durations = []
        with contextlib.suppress(RecellError):  # The requests themselves report it.
            for check in asyncio.as_completed(checks):
                if response := await check:
                    durations.append(response.duration)
                if len(durations) >= len(checks) * MAJORITY:
                    break
            lag = max(durations, default=math.inf) * MAX_RELATIVE_LAG + MIN_LAG
            while True:  # The execution that answers a request may not have begun yet.
                await asyncio.sleep(lag / 2)
                keys = [request.compute_key() for check, request in checks.items() if not check.done()]
                await run_concurrently(
                    self._call_store(key, HEDGE_FILE_REQUEST, (key, max(durations) + lag)) for key in keys
                )

    async def _send_hashes(self, bodies: list[bytes]) -> list[bytes | None]:
        node_id = self._node_id if len(bodies) <= MAX_OWN_REQUEST_COUNT else ""
        pending = sorted(bodies, key=lambda body: hash((node_id, body)))  # Each worker has its own order.
        responses: dict[bytes, bytes | None] = {}

        async def send_pending() -> None:
            while pending:
                request = FileRequest(pending.pop(), math.inf, EXPECTED_HASH_DURATION, node_id)
                response = await self._send_request(request)
                responses[request.body] = response.body if response else None

        sender_count = min(len(bodies), MAX_PENDING_OWN_REQUESTS if node_id else MAX_PENDING_REQUESTS)
        await run_concurrently(send_pending() for _ in range(sender_count))
        return [responses[body] for body in bodies]

    async def _send_request(self, request: FileRequest) -> FileResponse | None:
        return await self._call_store(request.compute_key(), ROUTE_FILE_REQUEST, request)

    async def _call_store(self, key: Digest, method: Method[T, R], argument: T) -> R:
        client = self._store.client

        async def call_store(address: str, items: list[T]) -> list[R]:
            return [await client.connections.call(address, method, argument, timeout=None)]

        return (await client.route_items([key], [argument], call_store))[0]
