"""Spreading requests over the store nodes, with the client taking over from those that cannot do them."""

import asyncio
import collections
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeAlias

from recell.cluster.concurrency import run_concurrently
from recell.cluster.store_client import StoreClient
from recell.formats.digest import Digest
from recell.formats.errors import ClusterUnavailableError, RecellError, SessionExpiredError, StorageFullError
from recell.rpc.method import Method, Request, Response

Addresses: TypeAlias = tuple[str, ...]

PACKS_PER_NODE = 12
REQUEST_TIMEOUT = 600.0
RETRY_DELAY = 0.5
MAX_FAILURE_COUNT = 60


async def find_replicas(store: StoreClient, digests: Sequence[Digest]) -> list[Addresses]:
    """Return the addresses of the primary and then the backups of each digest."""
    placement = await store.fetch_placement()
    replicas = [
        tuple(placement.members[node_id].address for node_id in partition.replicas)
        for partition in placement.partitions
    ]
    return [replicas[index] for index in placement.get_indexes(digests)]


async def broadcast_request(store: StoreClient, method: Method[Request, None], request: Request) -> None:
    """Call `method` on every store node that is up, ignoring errors."""
    calls = [store.connections.call(address, method, request) for address in store.routes.addresses.values()]
    await asyncio.gather(*calls, return_exceptions=True)


async def distribute_requests(
    store: StoreClient,
    method: Method[Request, Response],
    requests: Sequence[tuple[Addresses, Request]],
    run_locally: Callable[[Request], Awaitable[Response]],
    on_finish: Callable[[int, Response], None],
    concurrency: int = PACKS_PER_NODE,
    max_stolen_count: int = 1,
) -> int:
    """Run each idempotent request, `concurrency` to a node, and call `on_finish(index, response)`.

    A request comes with the nodes that can run it without an additional network transfer. Any other node
    takes `max_stolen_count` such requests at a time, when it has none of its own. An unreachable node is
    tried again, one that fails in another way is not, and an error is raised only if the client meets it.

    Return the number of calls that got no answer. Their nodes may still run them, at any later time.
    """
    queues: dict[Addresses, collections.deque[int]] = collections.defaultdict(collections.deque)
    for index, (addresses, _) in enumerate(requests):
        queues[addresses].append(index)
    failed_indexes: list[int] = []
    failed_addresses: set[str] = set()
    unanswered_indexes: list[int] = []

    def find_longest_queue(address: str | None) -> collections.deque[int] | None:
        own_queues = (queue for addresses, queue in queues.items() if not address or address in addresses)
        return max(own_queues, key=len, default=None)

    def take_request(address: str | None, may_steal: bool) -> int | None:
        # Failed requests come first, so that a corrupt pack reaches the client quickly.
        queue = failed_indexes or find_longest_queue(address) or (may_steal and find_longest_queue(None))
        return queue.pop() if queue else None

    async def drive_node(address: str, may_steal: bool) -> None:
        failure_count = 0
        while address not in failed_addresses and (index := take_request(address, may_steal)) is not None:
            try:
                response = await store.connections.call(address, method, requests[index][1], REQUEST_TIMEOUT)
            except (SessionExpiredError, StorageFullError):
                raise
            except ClusterUnavailableError:
                failed_indexes.append(index)
                unanswered_indexes.append(index)
                failure_count += 1
                if failure_count == MAX_FAILURE_COUNT or not find_longest_queue(address):
                    return
                await asyncio.sleep(RETRY_DELAY)
            except RecellError:
                failed_indexes.append(index)
                failed_addresses.add(address)
            else:
                failure_count = 0
                on_finish(index, response)

    async def drive_client() -> None:
        while (index := take_request(None, may_steal=True)) is not None:
            on_finish(index, await run_locally(requests[index][1]))

    live_addresses = list(store.routes.addresses.values())
    await run_concurrently(
        drive_node(address, may_steal=slot >= concurrency - max_stolen_count)
        for slot in range(concurrency)
        for address in live_addresses
    )
    await run_concurrently(drive_client() for _ in range(concurrency))
    return len(unanswered_indexes)
