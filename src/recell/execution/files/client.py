"""The part of a client, or of a worker that needs the digest of a large file."""

import asyncio
import contextlib
import itertools
import math
import time

from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.concurrency import run_concurrently
from recell.execution.files.messages import ROUTE_FILE_REQUEST, FileRequest
from recell.formats.digest import hash_parts
from recell.rpc.errors import ProtocolError

EXPECTED_CHECK_DURATION = 10.0
EXPECTED_HASH_DURATION = 120.0
# A shard is late once this fraction has finished, and it has taken this much longer than they did.
MAJORITY = 0.6
MAX_RELATIVE_LAG = 0.5
MIN_LAG = 0.2
MAX_PENDING_REQUESTS = 64
# Workers that need the same file then divide its ranges between them.
MAX_PENDING_OWN_REQUESTS = 4
# A task has probably read only a part of more ranges than this, so its worker's page cache does not help.
MAX_OWN_REQUEST_COUNT = 64


class ClusterFileWorkers:
    """A FileWorkers. On a worker, `node_id` is its own: it has the files of its tasks in its page cache."""

    def __init__(self, store: EventLoopStore, node_id: str = "") -> None:
        self.is_worker = bool(node_id)
        self._store = store
        self._node_id = node_id

    def send_checks(self, requests: list[bytes], start_time: float, host: str = "") -> list[bytes | None]:
        return self._store.run(self._send_checks(requests, start_time, host))

    def send_hashes(self, requests: list[bytes]) -> list[bytes | None]:
        return self._store.run(self._send_hashes(requests)) if requests else []

    async def _send_checks(self, bodies: list[bytes], start_time: float, host: str) -> list[bytes | None]:
        """The slowest shard sets the wait, so one that is far behind the others goes to a second worker."""
        group, send_time = hash_parts(bodies[0]), time.monotonic()

        def start_check(index: int) -> asyncio.Task[bytes | None]:
            body, max_age = bodies[index % len(bodies)], time.monotonic() - start_time
            # The offset keeps a second request from the first one's worker if each worker has one shard.
            request = FileRequest(
                body, max_age, EXPECTED_CHECK_DURATION, "", group, index + index // len(bodies), host
            )
            return asyncio.create_task(self._send_request(request))

        async def wait_for_majority() -> None:
            for check in itertools.islice(asyncio.as_completed(checks), math.ceil(len(checks) * MAJORITY)):
                await check
            await asyncio.sleep(max((time.monotonic() - send_time) * MAX_RELATIVE_LAG, MIN_LAG))

        async def finish_check(index: int) -> bytes | None:
            attempts = [checks[index]]
            await asyncio.wait([*attempts, deadline], return_when=asyncio.FIRST_COMPLETED)
            if not checks[index].done():
                attempts.append(start_check(index + len(bodies)))
                checks.append(attempts[1])
            for attempt in asyncio.as_completed(attempts):
                if response := await attempt:
                    return response
            return None

        checks = list(map(start_check, range(len(bodies))))
        deadline = asyncio.create_task(wait_for_majority())
        try:
            return await run_concurrently(map(finish_check, range(len(bodies))))
        finally:
            for task in (deadline, *checks):
                task.cancel()

    async def _send_hashes(self, bodies: list[bytes]) -> list[bytes | None]:
        node_id = self._node_id if len(bodies) <= MAX_OWN_REQUEST_COUNT else ""
        pending = sorted(bodies, key=lambda body: hash((node_id, body)))  # Each worker has its own order.
        responses: dict[bytes, bytes | None] = {}

        async def send_pending() -> None:
            while pending:
                request = FileRequest(pending.pop(), math.inf, EXPECTED_HASH_DURATION, node_id)
                responses[request.body] = await self._send_request(request)

        sender_count = min(len(bodies), MAX_PENDING_OWN_REQUESTS if node_id else MAX_PENDING_REQUESTS)
        await run_concurrently(send_pending() for _ in range(sender_count))
        return [responses[body] for body in bodies]

    async def _send_request(self, request: FileRequest) -> bytes | None:
        client = self._store.client

        async def call_store(address: str, items: list[FileRequest]) -> list[bytes | None]:
            return [await client.connections.call(address, ROUTE_FILE_REQUEST, request, timeout=None)]

        # A repeated shard has another index, and so avoids a store node that may be what delays the first.
        key = request.compute_key()
        with contextlib.suppress(ProtocolError):  # A store node of an earlier release lacks the method.
            return (await client.route_items([key], [request], call_store))[0]
        return None
