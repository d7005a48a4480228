"""Calls to store nodes for administrative commands."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence

from recell.cluster.config import ClusterConfig
from recell.cluster.gc.client import COLLECTOR_NAME
from recell.cluster.gc.stamp_transfer import PENDING_TRANSFERS_METRIC
from recell.cluster.placement import Partition
from recell.cluster.replication.planner import plan_member_change
from recell.cluster.store_client import StoreClient
from recell.cluster.store_messages import CHANGE_MEMBER, GET_PLACEMENT, MemberRequest
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.method import Method, Request, Response
from recell.rpc.pool import ConnectionPool
from recell.server.status import LIST_STATUSES

SAVE_BACKUP = Method("catalog.save_backup", None, None)

_TIMEOUT = 10.0
_BACKUP_TIMEOUT = 600.0
_STAMP_TRANSFER_TIMEOUT = 120.0
_POLL_INTERVAL = 0.2
_REPORT_INTERVAL = 10.0


def call_all_stores(
    config: ClusterConfig, method: Method[Request, Response], request: Request
) -> list[Response]:
    """Call an idempotent `method` on every store node and return the responses. Fails only if all fail."""

    async def gather_results() -> list[Response | BaseException]:
        with contextlib.closing(ConnectionPool(config.credential)) as pool:
            calls = [pool.call(address, method, request, _TIMEOUT) for address in config.store_addresses]
            return await asyncio.gather(*calls, return_exceptions=True)

    results = asyncio.run(gather_results())
    responses = [result for result in results if not isinstance(result, BaseException)]
    if not responses and isinstance(results[0], BaseException):
        raise results[0]
    return responses


def wait_for_stamp_transfers(config: ClusterConfig) -> None:
    """Wait until every replica has copied GC's stamps, so that they outlive the next store node to stop.

    A timeout is no error, because the loss of stamps only delays deletions until the open sessions end.
    """
    deadline = time.monotonic() + _STAMP_TRANSFER_TIMEOUT
    with contextlib.suppress(ClusterUnavailableError):
        while time.monotonic() < deadline and any(
            status.metrics.get(PENDING_TRANSFERS_METRIC)
            for statuses in call_all_stores(config, LIST_STATUSES, None)
            for status in statuses
        ):
            time.sleep(_POLL_INTERVAL)


async def wait_for_recovery(
    config: ClusterConfig, report: Callable[[str], None], outage_timeout: float = math.inf
) -> None:
    """Wait until every replica holds all of its data, which takes as long as the copying does.

    Raises ClusterUnavailableError once partitions have needed a stopped node for `outage_timeout` seconds.
    """
    with contextlib.closing(await StoreClient.connect(config)) as store:
        while not await _is_recovery_confirmed(store):
            await asyncio.sleep(_POLL_INTERVAL)
            await _wait_for_partitions(store, lambda partition: partition.is_clean, report, outage_timeout)


async def _is_recovery_confirmed(store: StoreClient) -> bool:
    """Ask every member: the placement map stays clean until the controller notices a death or a restart."""

    async def is_member_recovered(node_id: str, address: str) -> bool:
        with contextlib.suppress(ClusterUnavailableError):
            statuses = await store.pool.call(address, LIST_STATUSES, None, _TIMEOUT)
            if any(status.id == node_id and status.state == "up" for status in statuses):
                return (await store.pool.call(address, GET_PLACEMENT, None, _TIMEOUT)).is_clean
        return False

    members = (await store.fetch_placement()).members
    checks = [is_member_recovered(node_id, item.address) for node_id, item in members.items() if item.is_up]
    return bool(checks) and all(await asyncio.gather(*checks))


def check_drain(config: ClusterConfig, node_ids: Sequence[str]) -> None:
    """Raise InvalidInputError if the cluster would refuse to drain all of `node_ids`."""
    placement = call_all_stores(config, GET_PLACEMENT, None)[0]
    for node_id in node_ids:
        if node_id in placement.members and not placement.is_restored:
            placement = plan_member_change(placement, node_id, "drain")


def remove_awaited_store(config: ClusterConfig, node_id: str) -> bool:
    """If a restored placement map is waiting for its nodes, give up `node_id` and return True."""
    is_awaited = any(
        placement.is_restored and node_id in {*placement.members, *placement.is_node_awaited}
        for placement in call_all_stores(config, GET_PLACEMENT, None)
    )
    if is_awaited:
        call_all_stores(config, CHANGE_MEMBER, MemberRequest(node_id, "remove", disk_id=""))
    return is_awaited


async def evacuate_stores(
    config: ClusterConfig, node_ids: Sequence[str], force: bool, report: Callable[[str], None]
) -> None:
    """Return once no partition depends on `node_ids`. With `force`, those nodes must be stopped."""

    def is_released(partition: Partition) -> bool:
        return set(node_ids).isdisjoint(
            partition.replicas + partition.sources if force else partition.holders
        )

    with contextlib.closing(await StoreClient.connect(config)) as store:
        members = (await store.fetch_placement()).members
        for node_id in filter(members.__contains__, node_ids):
            await store.change_member(node_id, "drain")
        await _wait_for_partitions(store, is_released, report)


async def copy_catalog(config: ClusterConfig) -> None:
    """Have the nodes that receive a copy of each new commit save all earlier ones."""
    with contextlib.closing(await StoreClient.connect(config)) as store:
        placement = await store.fetch_placement()
        for node_id in placement.partitions[placement.get_indexes([COLLECTOR_NAME])[0]].replicas:
            await store.pool.call(placement.members[node_id].address, SAVE_BACKUP, None, _BACKUP_TIMEOUT)


async def remove_store(config: ClusterConfig, node_id: str) -> None:
    with contextlib.closing(await StoreClient.connect(config)) as store:
        await store.change_member(node_id, "remove")


async def _wait_for_partitions(
    store: StoreClient,
    is_finished: Callable[[Partition], bool],
    report: Callable[[str], None],
    outage_timeout: float = math.inf,
) -> None:
    report_time = available_time = time.monotonic()
    while pending := [item for item in (await store.fetch_placement()).partitions if not is_finished(item)]:
        unavailable_count = sum(not partition.replicas for partition in pending)
        if not unavailable_count:
            available_time = time.monotonic()
        elif time.monotonic() - available_time > outage_timeout:
            raise ClusterUnavailableError(
                f"{unavailable_count} partitions need a store node that is down; run `recell cluster up`"
            )
        if time.monotonic() - report_time > _REPORT_INTERVAL:
            report_time = time.monotonic()
            # A clean partition is pending only if it has no running node to move to.
            unavailable_count += sum(partition.is_clean for partition in pending)
            report(
                f"Waiting for {len(pending)} partitions ({unavailable_count} need a store node that is down)"
            )
        await asyncio.sleep(_POLL_INTERVAL)
