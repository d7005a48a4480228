"""Requests to the store node that directs GC, fsck and usage accounting."""

from recell.cluster.store_client import StoreClient
from recell.formats.digest import DIGEST_SIZE
from recell.rpc.method import Method, Request, Response

# The primary of this name directs the traversals.
COLLECTOR_NAME = bytes(DIGEST_SIZE)


async def call_collector(
    client: StoreClient, method: Method[Request, Response], request: Request
) -> Response:
    """Wait for `method` without a timeout, and start it again if a failover aborts it."""

    async def send_batch(address: str, requests: list[Request]) -> list[Response]:
        return [await client.connections.call(address, method, requests[0], timeout=None)]

    (response,) = await client.route_items([COLLECTOR_NAME], [request], send_batch)
    return response
