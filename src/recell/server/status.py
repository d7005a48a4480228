"""Node status. Store nodes answer for themselves, and for the workers that report to them."""

import asyncio
import contextlib
import random
import time
import weakref
from collections.abc import Callable, Mapping
from typing import Literal

import msgspec
from msgspec.structs import replace

from recell.cluster.placement import Member, NodeId
from recell.cluster.store_client import StoreClient
from recell.fingerprint.environment import get_installed_versions
from recell.formats.errors import ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.method import Method
from recell.rpc.pool import ConnectionPool
from recell.rpc.server import Server

REPORT_INTERVAL = 2.0
_STARTING_REPORT_INTERVAL = 0.1
_REPORT_TIMEOUT = 3 * REPORT_INTERVAL
_DEAD_WORKER_RETENTION = 3600.0

NodeState = Literal["starting", "up", "draining", "slow", "quarantined", "unresponsive", "down"]
RUNNING_STATES = ("up", "slow", "quarantined")
"""The states of a node that has started and is not stopping."""


class Volume(msgspec.Struct, frozen=True):
    """The file system that holds a node's data."""

    device: str
    """Host name and device number."""
    network_type: str | None


class NodeStatus(msgspec.Struct, frozen=True, kw_only=True):
    id: str
    roles: tuple[str, ...]
    state: NodeState
    address: str
    pid: int | None = None
    data_dir: str = ""
    user: str = ""
    """The subject of the node's credential."""
    version: str = ""
    metrics: dict[str, float] = {}
    """Names that end in `_total` are counters. The rest are gauges."""
    volume: Volume | None = None
    user_id: int | None = None
    """The Unix account that the node runs under."""
    reason: str = ""
    """Why the node is slow or quarantined. A slow store node that cannot be replaced is up with a reason."""


REPORT_STATUS = Method("node.report_status", NodeStatus, frozenset[str])
"""Returns the revoked serial numbers, which a worker enforces on the connections from its peers."""
LIST_STATUSES = Method("node.list_statuses", None, list[NodeStatus])
REPORT_ENVIRONMENT = Method("node.report_environment", dict[str, str], None)
LIST_ENVIRONMENTS = Method("node.list_environments", None, dict[str, dict[str, str]])
"""Returns each distinct set of package versions, by the id of one worker that has it."""


class StatusService:
    """Runs on store nodes. A worker is listed while its connection is open.

    Only an admin's cluster file names the workers. Other callers therefore also get the workers that
    disconnected without draining in the last _DEAD_WORKER_RETENTION seconds.
    """

    def __init__(
        self, get_status: Callable[[], NodeStatus], get_members: Callable[[], Mapping[NodeId, Member]] = dict
    ) -> None:
        self._get_status = get_status
        self._get_members = get_members
        self._reports: dict[Connection, tuple[float, NodeStatus]] = {}
        self._dead_workers: dict[str, tuple[float, NodeStatus]] = {}
        self._environments: weakref.WeakKeyDictionary[Connection, dict[str, str]] = (
            weakref.WeakKeyDictionary()
        )

    def register(self, server: Server) -> None:
        self._server = server
        server.register(REPORT_STATUS, self._record_report)
        server.register(LIST_STATUSES, self._list_statuses)
        server.register(REPORT_ENVIRONMENT, self._record_environment)
        server.register(LIST_ENVIRONMENTS, self._list_environments)

    def _record_environment(self, versions: dict[str, str], peer: Connection) -> None:
        self._environments[peer] = versions

    def _list_environments(self, request: None, peer: Connection) -> dict[str, dict[str, str]]:
        worker_ids = {
            tuple(self._environments.get(worker, {}).items()): status.id
            for worker, (_, status) in self._reports.items()
        }
        return {worker_id: dict(versions) for versions, worker_id in worker_ids.items()}

    def _record_report(self, status: NodeStatus, peer: Connection) -> frozenset[str]:
        if peer not in self._reports:
            peer.add_close_callback(lambda: self._record_disconnection(peer))
        self._dead_workers.pop(status.id, None)
        self._reports[peer] = (time.monotonic(), replace(status, user=peer.identity.user, roles=("worker",)))
        return self._server.revoked_serials

    def _record_disconnection(self, peer: Connection) -> None:
        _, status = self._reports.pop(peer)
        self._expire_dead_workers()
        if status.state != "draining":
            dead_status = NodeStatus(id=status.id, roles=status.roles, state="down", address=status.address)
            self._dead_workers[status.id] = (time.monotonic(), dead_status)

    def _expire_dead_workers(self) -> None:
        cutoff_time = time.monotonic() - _DEAD_WORKER_RETENTION
        self._dead_workers = {key: item for key, item in self._dead_workers.items() if item[0] > cutoff_time}

    def _list_statuses(self, request: None, peer: Connection) -> list[NodeStatus]:
        oldest_valid_time = time.monotonic() - _REPORT_TIMEOUT
        workers = [
            status if report_time > oldest_valid_time else replace(status, state="unresponsive")
            for report_time, status in self._reports.values()
        ]
        if not peer.identity.is_admin:
            self._expire_dead_workers()
            workers += [status for _, status in self._dead_workers.values()]
        # The caller's cluster file may be older than these nodes.
        failed_stores = [
            NodeStatus(id=node_id, roles=("store",), state="down", address=member.address)
            for node_id, member in self._get_members().items()
            if not member.is_up
        ]
        return [self._get_status(), *workers, *failed_stores]


class StatusReporter:
    """Runs on workers. `run` raises, which stops the node, if the worker's credential is refused."""

    def __init__(self, store: StoreClient, get_status: Callable[[], NodeStatus]) -> None:
        self._store = store
        self._pool = ConnectionPool(store.config.credential)
        self._connection: Connection | None = None
        self._get_status = get_status

    def register(self, server: Server) -> None:
        self._server = server

    async def run(self) -> None:
        while True:
            address = random.choice(
                [*self._store.routes.addresses.values()] or self._store.config.store_addresses
            )
            with contextlib.suppress(ClusterUnavailableError):
                await self._send_reports(await self._pool.get(address, _REPORT_TIMEOUT))
            self._pool.close()
            await asyncio.sleep(random.uniform(0.05, 0.2))

    async def drain(self) -> None:
        """Report the draining state at once, so that the store node does not list this worker as dead."""
        if self._connection and not self._connection.is_closed:
            with contextlib.suppress(ClusterUnavailableError):
                await self._connection.call(REPORT_STATUS, self._get_status(), REPORT_INTERVAL)

    def close(self) -> None:
        self._pool.close()

    async def _send_reports(self, connection: Connection) -> None:
        self._connection = connection
        closed = asyncio.Event()
        connection.add_close_callback(closed.set)
        reported_versions = None
        while True:
            if (versions := get_installed_versions()) != reported_versions:
                connection.notify(REPORT_ENVIRONMENT, versions)
                reported_versions = versions
            status = self._get_status()
            self._server.revoke_serials(await connection.call(REPORT_STATUS, status, _REPORT_TIMEOUT))
            interval = _STARTING_REPORT_INTERVAL if status.state == "starting" else REPORT_INTERVAL
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(interval):
                    await closed.wait()
