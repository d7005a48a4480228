"""Requests to the store node that directs GC, fsck and usage accounting."""

import asyncio
from typing import Any

import msgspec

from recell.cluster.gc.messages import CHECK, GET_EPOCH, PING, GcRequest
from recell.cluster.store_client import StoreClient
from recell.formats.digest import DIGEST_SIZE
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.rpc.method import Method, Request, Response

# The primary of this name directs the traversals.
COLLECTOR_NAME = bytes(DIGEST_SIZE)
PING_INTERVAL = 5.0
# One node that restarts twice aborts up to four traversals.
MAX_ABORT_COUNT = 8


async def call_collector(
    client: StoreClient, method: Method[Request, Response], request: Request
) -> Response:
    """Wait for `method` without a timeout, and call it again after a failover.

    The cluster is available while a traversal runs, so that time does not count towards the retry timeout.
    GC and fsck resume, so their timeout begins again. A dry run and usage accounting start again, and once
    MAX_ABORT_COUNT of them were aborted, all time since this call counts.
    """
    is_resumable = method is CHECK or (isinstance(request, GcRequest) and not request.is_dry_run)
    message: Any = request
    if isinstance(request, GcRequest) and is_resumable and request.after_epoch is None:
        message = msgspec.structs.replace(request, after_epoch=await client.call_any(GET_EPOCH, None))
    elif method is CHECK and request is None:
        message = await client.call_any(GET_EPOCH, None)
    loop = asyncio.get_running_loop()
    start_time, progress_time, abort_count = loop.time(), 0.0, 0
    timeout_start_time = None

    def take_progress_time() -> float:
        nonlocal progress_time, timeout_start_time
        duration, progress_time = progress_time, 0.0
        if timeout_start_time is None:
            timeout_start_time = loop.time()
        elif is_resumable and duration:
            duration, timeout_start_time = loop.time() - timeout_start_time, loop.time()
        return duration

    async def send_batch(address: str, requests: list[Request]) -> list[Response]:
        nonlocal progress_time, abort_count
        connection = await client.connections.get_connection(address)
        call = asyncio.ensure_future(connection.call(method, requests[0], timeout=None))
        try:
            # An idle connection would never notice that its peer lost power and restarted.
            while not (await asyncio.wait([call], timeout=PING_INTERVAL))[0]:
                if await connection.call(PING, None):
                    progress_time += PING_INTERVAL
            return [call.result()]
        except ClusterUnavailableError as error:
            abort_count += progress_time > 0
            duration = loop.time() - start_time
            if not is_resumable and abort_count >= MAX_ABORT_COUNT and duration >= client.retry_timeout:
                raise ClusterError(
                    f"The cluster was unavailable {abort_count} times in {duration:.0f} s, and each time the "
                    f"traversal had to start again ({error}); repeat the command once the store nodes stay up"
                ) from None
            raise
        finally:
            call.cancel()
            await asyncio.gather(call, return_exceptions=True)

    (response,) = await client.route_items(
        [COLLECTOR_NAME], [message], send_batch, take_progress_time=take_progress_time
    )
    return response
