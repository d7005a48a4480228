"""Requests to the store node that directs GC, fsck and usage accounting."""

import asyncio

from recell.cluster.gc.messages import PING
from recell.cluster.store_client import StoreClient
from recell.formats.digest import DIGEST_SIZE
from recell.rpc.method import Method, Request, Response

# The primary of this name directs the traversals.
COLLECTOR_NAME = bytes(DIGEST_SIZE)
PING_INTERVAL = 5.0


async def call_collector(
    client: StoreClient, method: Method[Request, Response], request: Request
) -> Response:
    """Wait for `method` without a timeout, and start it again if a failover aborts it.

    The cluster is available while a traversal runs, so that time does not count towards the retry timeout.
    """
    progress_time = 0.0

    def take_progress_time() -> float:
        nonlocal progress_time
        duration, progress_time = progress_time, 0.0
        return duration

    async def send_batch(address: str, requests: list[Request]) -> list[Response]:
        nonlocal progress_time
        connection = await client.connections.get_connection(address)
        call = asyncio.ensure_future(connection.call(method, requests[0], timeout=None))
        try:
            # An idle connection would never notice that its peer lost power and restarted.
            while not (await asyncio.wait([call], timeout=PING_INTERVAL))[0]:
                if await connection.call(PING, None):
                    progress_time += PING_INTERVAL
            return [call.result()]
        finally:
            call.cancel()
            await asyncio.gather(call, return_exceptions=True)

    (response,) = await client.route_items(
        [COLLECTOR_NAME], [request], send_batch, take_progress_time=take_progress_time
    )
    return response
