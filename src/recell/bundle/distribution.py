"""Spreading packs over the store nodes, with the client taking over from those that cannot do them."""

import collections
from collections.abc import Awaitable, Callable, Sequence

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.formats.errors import RecellError, SessionExpiredError, StorageFullError
from recell.rpc.method import Method, Request, Response

PACKS_PER_NODE = 4
PACKS_PER_CLIENT = 6
PACK_TIMEOUT = 600.0


async def distribute_packs(
    store: StoreClient,
    method: Method[Request, Response],
    requests: Sequence[tuple[bytes, Request]],
    run_locally: Callable[[Request], Awaitable[Response]],
    on_finish: Callable[[int, Response], None],
) -> None:
    """Run each idempotent request and call `on_finish(index, response)`.

    A request comes with a digest, whose primary is preferred. An idle node takes requests from others.
    A node that fails is not used again, and an error is raised only if the client itself meets it.
    """
    queues: dict[str | None, collections.deque[int]] = collections.defaultdict(collections.deque)
    for index, address in enumerate(store.get_primaries([digest for digest, _ in requests])):
        queues[address].append(index)
    failed_addresses: set[str] = set()

    def take_request(address: str | None) -> int | None:
        # Failed requests come first, so that a corrupt pack reaches the client quickly.
        if queue := queues[None] or queues[address]:
            return queue.popleft()
        longest = max(queues.values(), key=len)
        return longest.pop() if longest else None

    async def drive_node(address: str) -> None:
        while address not in failed_addresses and (index := take_request(address)) is not None:
            try:
                response = await store.connections.call(address, method, requests[index][1], PACK_TIMEOUT)
            except (SessionExpiredError, StorageFullError):
                raise
            except RecellError:
                failed_addresses.add(address)
                queues[None].append(index)
            else:
                on_finish(index, response)

    async def drive_client() -> None:
        while (index := take_request(None)) is not None:
            on_finish(index, await run_locally(requests[index][1]))

    await run_concurrently(map(drive_node, list(store.routes.addresses.values()) * PACKS_PER_NODE))
    await run_concurrently(drive_client() for _ in range(PACKS_PER_CLIENT))
