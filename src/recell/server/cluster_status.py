"""Collects the status of a whole cluster."""

import asyncio
import contextlib

from msgspec.structs import replace

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.processes import get_node_pid
from recell.cluster.placement import Placement
from recell.cluster.store_messages import GET_PLACEMENT, WATCH_ROUTES, WatchRequest
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.errors import raise_if_all_foreign
from recell.rpc.pool import ConnectionPool
from recell.server.etcd_member import is_member_healthy
from recell.server.status import LIST_STATUSES, NodeState, NodeStatus

STATUS_TIMEOUT = 3.0


async def fetch_cluster_status(config: ClusterConfig, pool: ConnectionPool) -> list[NodeStatus]:
    """Return the status of the nodes in `config`, in order, followed by those of the others."""
    statuses = {node.id: _describe_node(node, "down") for node in config.nodes}
    live_addresses: set[str] = set()
    errors: dict[str, ClusterUnavailableError] = {}

    async def query_store(address: str) -> None:
        try:
            for status in await pool.call(address, LIST_STATUSES, None, STATUS_TIMEOUT):
                known = statuses.get(status.id)
                if known is None or (known.state in ("down", "unresponsive") and status.state != "down"):
                    statuses[status.id] = status
            if routes := await pool.call(address, WATCH_ROUTES, WatchRequest(-1, 0), STATUS_TIMEOUT):
                live_addresses.update(routes.addresses.values())
        except ClusterUnavailableError as error:
            errors[address] = error

    async def query_etcd(node: NodeConfig) -> None:
        if await asyncio.to_thread(is_member_healthy, config, node):
            statuses[node.id] = _describe_node(node, "up")

    await asyncio.gather(*map(query_store, config.store_addresses), *map(query_etcd, config.etcd_nodes))
    raise_if_all_foreign([errors.get(address) for address in config.store_addresses])
    await asyncio.gather(*map(query_store, live_addresses.difference(config.store_addresses)))
    return list(statuses.values())


def get_cluster_status(config: ClusterConfig, directory: ClusterDirectory | None = None) -> list[NodeStatus]:
    """Blocking form of `fetch_cluster_status`. Pid files in `directory` reveal unresponsive nodes."""

    async def fetch_once() -> list[NodeStatus]:
        with contextlib.closing(ConnectionPool(config.credential)) as pool:
            return await fetch_cluster_status(config, pool)

    statuses = asyncio.run(fetch_once())
    if placement := get_placement(config, statuses):
        draining_ids = {node_id for node_id, member in placement.members.items() if member.is_draining}
        statuses = [
            replace(item, state="draining") if item.state == "up" and item.id in draining_ids else item
            for item in statuses
        ]
    if directory is not None and not config.launcher.remote_shell:
        for index, status in enumerate(statuses):
            if status.pid is None and (pid := get_node_pid(directory, status.id)):
                statuses[index] = replace(
                    status, pid=pid, state="up" if status.state == "up" else "unresponsive"
                )
    return statuses


def get_placement(config: ClusterConfig, statuses: list[NodeStatus]) -> Placement | None:
    """Return the placement map of a running store node in `statuses`, or None if none answers."""

    async def fetch_once() -> Placement | None:
        with contextlib.closing(ConnectionPool(config.credential)) as pool:
            for status in statuses:
                if "store" in status.roles and status.state in ("up", "draining"):
                    with contextlib.suppress(ClusterUnavailableError):
                        return await pool.call(status.address, GET_PLACEMENT, None, STATUS_TIMEOUT)
        return None

    return asyncio.run(fetch_once())


def describe_replication(placement: Placement) -> list[str]:
    """Return a line for each way in which partitions lack copies, and none for a healthy cluster."""
    lines, partition_count = [], len(placement.partitions)
    if count := placement.unavailable_count:
        lines.append(f"{count} of {partition_count} partitions are unavailable until a store node returns.")
    if count := placement.underreplicated_count:
        lines.append(
            f"{count} of {partition_count} partitions have data with fewer than {placement.replica_count} "
            "available copies, until their recovery ends."
        )
    return lines


def _describe_node(node: NodeConfig, state: NodeState) -> NodeStatus:
    return NodeStatus(id=node.id, roles=node.roles, state=state, address=node.address, data_dir=node.data_dir)
