"""The cells and tasks that a cluster is running, collected from all store nodes."""

import asyncio
import contextlib

from msgspec.structs import replace

from recell.cluster.running_cells import LIST_CELLS, CellStatus
from recell.cluster.store_client import StoreClient
from recell.execution.protocol import GET_QUEUE_STATUS, REPORT_JOBS, GroupStatus, JobReport, QueueStatus
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.method import Method, Request, Response

QUERY_TIMEOUT = 3.0
# Names the tasks that workers finish and save although no call waits for them. Their user is unknown.
ORPHANED_GROUP_NAME = "(tasks of disconnected clients)"


async def fetch_running_cells(store: StoreClient) -> list[CellStatus]:
    """Return the cells of all clients, oldest first."""
    responses = await query_store_nodes(store, LIST_CELLS, None)
    return sorted((cell for cells in responses for cell in cells), key=lambda cell: -cell.elapsed_s)


async def fetch_running_tasks(store: StoreClient) -> list[GroupStatus]:
    return count_running_tasks(await query_store_nodes(store, GET_QUEUE_STATUS, None))


async def fetch_queue_status(store: StoreClient) -> tuple[list[GroupStatus], set[str]]:
    """Return the task groups, in which every claimed task counts as running, and the workers' ids."""
    statuses = await query_store_nodes(store, GET_QUEUE_STATUS, None)
    return _sum_groups(statuses), {worker.node_id for status in statuses for worker in status.workers}


async def report_jobs(store: StoreClient, report: JobReport) -> None:
    await query_store_nodes(store, REPORT_JOBS, report)


def count_running_tasks(statuses: list[QueueStatus]) -> list[GroupStatus]:
    """Return the task groups of `statuses`, with no more running tasks in total than there are slots.

    A queue knows which tasks a worker has claimed, but not which task of a lease has started. So the slots
    are divided evenly among the groups that have claims for them, and the other claims count as queued.
    """
    groups = _sum_groups(statuses)
    workers = [worker for status in statuses for worker in status.workers]
    orphaned_count = sum(item.claim_count for item in workers) - sum(item.running_count for item in groups)
    if orphaned_count > 0:
        groups.append(GroupStatus("", ORPHANED_GROUP_NAME, {}, 0, orphaned_count))
    slot_count = sum({worker.node_id: worker.slot_count for worker in workers}.values())
    for index, group in enumerate(sorted(groups, key=lambda group: group.running_count)):
        running_count = min(group.running_count, slot_count // (len(groups) - index))
        group.queued_count += group.running_count - running_count
        group.running_count = running_count
        slot_count -= running_count
    return sorted(groups, key=lambda group: (group.user, group.name))


def _sum_groups(statuses: list[QueueStatus]) -> list[GroupStatus]:
    totals: dict[object, GroupStatus] = {}
    for group in (group for status in statuses for group in status.groups):
        key = (
            group.user,
            group.name,
            frozenset(group.environment.items()),
            group.resources,
            group.job_cluster_id,
        )
        total = totals.setdefault(key, replace(group, queued_count=0, running_count=0))
        total.queued_count += group.queued_count
        total.running_count += group.running_count
    return list(totals.values())


async def query_store_nodes(
    store: StoreClient, method: Method[Request, Response], request: Request
) -> list[Response]:
    """Return the responses of the store nodes that answer. Raises ClusterUnavailableError if none does."""
    responses: list[Response] = []

    async def query_node(address: str) -> None:
        with contextlib.suppress(ClusterUnavailableError):
            responses.append(await store.pool.call(address, method, request, QUERY_TIMEOUT))

    await asyncio.gather(*map(query_node, store.routes.addresses.values()))
    if not responses:
        raise ClusterUnavailableError("no store node answers; check `recell cluster status`")
    return responses
