"""Small requests that one store node passes on, so that a client of a large cluster needs few connections."""

import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from recell.cluster import store_messages as messages
from recell.formats.entry import EntryKind
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.method import Method, Request, Response

# A client connects to every node of a cluster up to this size in advance, and forwards nothing.
MAX_CONNECTED_NODE_COUNT = 8
MAX_REQUEST_SIZE = 64 * 1024
# The bytes of requests and responses in one second. A client with more traffic connects to their nodes.
MAX_FORWARDED_RATE = 4 * 2**20
# Each request counts as this many bytes more.
REQUEST_COST = 8 * 1024

# Takes the address of a node, the name of a method and its request.
FORWARD_REQUEST = Method("store.forward_request", tuple[str, str, msgspec.Raw], msgspec.Raw)
# These do not depend on the peer's identity. A gateway that pauses may deliver one late.
FORWARDED_METHODS: dict[str, Method[Any, Any]] = {
    method.name: Method(method.name, msgspec.Raw, msgspec.Raw)
    for method in (
        *(messages.LOOKUP, messages.PROVISIONAL_LOOKUP, messages.GET_LOG_STATUSES, messages.PUBLISH),
        *(messages.CONFIRM_BLOBS, messages.GET_CHILDREN, messages.GET_BLOBS, messages.PUT_BLOBS),
    )
}


class Forwarder:
    """`call_gateway` sends FORWARD_REQUEST to a node to which the client is connected."""

    def __init__(
        self, call_gateway: Callable[[tuple[str, str, msgspec.Raw]], Awaitable[msgspec.Raw]]
    ) -> None:
        self._call_gateway = call_gateway
        self._failed_addresses: set[str] = set()
        self._period_end, self._period_size = 0.0, 0

    def forward_request(
        self, address: str, method: Method[Request, Response], request: Request
    ) -> Awaitable[Response] | None:
        """Return None if the request has to be sent directly, as each one after a failure has."""
        if (now := time.monotonic()) > self._period_end:
            self._period_end, self._period_size = now + 1, 0
        if (
            self._period_size > MAX_FORWARDED_RATE
            or address in self._failed_addresses
            or not _is_forwardable(method, request)
            or len(body := msgspec.msgpack.encode(request)) > MAX_REQUEST_SIZE
        ):
            return None
        self._period_size += len(body) + REQUEST_COST
        return self._send_request(address, method, body)

    async def _send_request(self, address: str, method: Method[Any, Response], body: bytes) -> Response:
        try:
            response = await self._call_gateway((address, method.name, msgspec.Raw(body)))
        except ClusterUnavailableError:
            self._failed_addresses.add(address)
            raise
        self._period_size += len(response)
        return method.decode_response(memoryview(response))


def _is_forwardable(method: Method[Any, Any], request: object) -> bool:
    """A late publication could bring back a discarded entry. A late proof only has an old position."""
    if isinstance(request, messages.PublishRequest):
        return all(key[0] == EntryKind.PROOF for key, _ in request.items)
    if isinstance(request, messages.PutBlobsRequest):
        return sum(map(messages.measure_blob, request.blobs)) <= MAX_REQUEST_SIZE
    return method.name in FORWARDED_METHODS
