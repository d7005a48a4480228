"""The part of a client, or of a worker that needs the digest of a large file."""

import contextlib
import math
import time
from collections.abc import Callable

from recell.cluster.blocking_store import EventLoopStore
from recell.cluster.concurrency import run_concurrently
from recell.execution.files.messages import ROUTE_FILE_REQUEST, FileRequest
from recell.formats.digest import hash_parts
from recell.rpc.errors import ProtocolError

EXPECTED_CHECK_DURATION = 10.0
EXPECTED_HASH_DURATION = 120.0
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

    def send_checks(self, requests: list[bytes], start_time: float) -> list[bytes | None]:
        return self._send_requests(
            requests,
            lambda body: FileRequest(body, time.monotonic() - start_time, EXPECTED_CHECK_DURATION),
            MAX_PENDING_REQUESTS,
        )

    def send_hashes(self, requests: list[bytes]) -> list[bytes | None]:
        node_id = self._node_id if len(requests) <= MAX_OWN_REQUEST_COUNT else ""
        return self._send_requests(
            requests,
            lambda body: FileRequest(body, math.inf, EXPECTED_HASH_DURATION, node_id),
            MAX_PENDING_OWN_REQUESTS if node_id else MAX_PENDING_REQUESTS,
        )

    def _send_requests(
        self, bodies: list[bytes], create_request: Callable[[bytes], FileRequest], max_pending_count: int
    ) -> list[bytes | None]:
        client, responses = self._store.client, dict[bytes, bytes | None]()
        pending = sorted(
            bodies, key=lambda body: hash((self._node_id, body))
        )  # Each sender has its own order.

        async def call_store(address: str, items: list[bytes]) -> list[bytes | None]:
            return [
                await client.connections.call(address, ROUTE_FILE_REQUEST, create_request(items[0]), None)
            ]

        async def send_pending() -> None:
            while pending:
                body = pending.pop()
                with contextlib.suppress(
                    ProtocolError
                ):  # A store node of an earlier release lacks the method.
                    (responses[body],) = await client.route_items([hash_parts(body)], [body], call_store)

        if bodies:
            self._store.run(run_concurrently(send_pending() for _ in bodies[:max_pending_count]))
        return list(map(responses.get, bodies))
