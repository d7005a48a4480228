"""The combined state of the task queues on all store nodes."""

import asyncio
import contextlib

from msgspec.structs import replace

from recell.cluster.store_client import StoreClient
from recell.execution.protocol import GET_QUEUE_STATUS, GroupStatus, QueueStatus
from recell.formats.errors import ClusterUnavailableError
from recell.server.cluster_status import STATUS_TIMEOUT


async def fetch_queue_status(store: StoreClient) -> tuple[list[GroupStatus], set[str]]:
    """Return the task groups, summed over the queues that answer, and the ids of the connected workers."""
    statuses: list[QueueStatus] = []

    async def query_queue(address: str) -> None:
        with contextlib.suppress(ClusterUnavailableError):
            statuses.append(await store.pool.call(address, GET_QUEUE_STATUS, None, STATUS_TIMEOUT))

    await asyncio.gather(*map(query_queue, store.routes.addresses.values()))
    if not statuses:
        raise ClusterUnavailableError("no store node answers; check `recell cluster status`")
    totals: dict[object, GroupStatus] = {}
    for group in (group for status in statuses for group in status.groups):
        key = (group.user, group.name, frozenset(group.environment.items()))
        total = totals.setdefault(key, replace(group, queued_count=0, running_count=0))
        total.queued_count += group.queued_count
        total.running_count += group.running_count
    return list(totals.values()), {worker.node_id for status in statuses for worker in status.workers}
