"""The life cycle of a node process: start its services, serve, drain, stop."""

import asyncio
import gc
import logging
import os
import signal
from collections.abc import Callable

from msgspec.structs import replace

from recell.cluster.config import ClusterConfig, NodeConfig
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.thread_pool import BestEffortThreadPool
from recell.rpc.address import join_address, split_address
from recell.rpc.budget import MemoryBudget
from recell.rpc.server import Server
from recell.server.node_description import create_data_directory, get_release
from recell.server.process_resources import ProcessMetrics, raise_descriptor_limit
from recell.server.service_group import ServiceGroup
from recell.server.status import NodeState, NodeStatus
from recell.server.store_startup import StoreStartup

_logger = logging.getLogger(__name__)


class Node:
    """A store node, a worker, or both."""

    def __init__(self, config: ClusterConfig, node: NodeConfig, startup: StoreStartup | None = None) -> None:
        self._startup = startup or StoreStartup()
        self._config = config
        self._node = node
        budget = MemoryBudget() if "store" in node.roles else None
        self._server = Server(config.credential, budget)
        self.services = ServiceGroup(self._server)
        if budget:
            self.services.add(budget)
        self._is_ready = False
        self._stop_event = asyncio.Event()
        self._drain_task: asyncio.Task[None] | None = None

    async def serve(self, listen_host: str, on_listening: Callable[[], None]) -> None:
        """Serve until `stop`, or until a drain finishes. SIGTERM and SIGINT start a drain."""
        raise_descriptor_limit()
        asyncio.get_running_loop().set_default_executor(BestEffortThreadPool(None, "asyncio"))
        try:
            bound_address = await self._server.bind(
                join_address(listen_host, split_address(self._node.address)[1])
            )
            self._node = replace(
                self._node, address=join_address(self._node.host, split_address(bound_address)[1])
            )
            await self._add_services()
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                asyncio.get_running_loop().add_signal_handler(signal_number, self._handle_signal)
            gc.freeze()
            await self._server.accept_connections()
            on_listening()
            _logger.info("listening on %s", self._node.address, extra={"pid": os.getpid()})
            await self.services.run_until(self._stop_event)
        finally:
            self._server.close()
            self.services.close()
        _logger.info("stopped")

    @property
    def is_draining(self) -> bool:
        return self._drain_task is not None

    def start_drain(self) -> None:
        """Stop once every service has finished or handed over its work."""
        if self._drain_task is None:
            _logger.info("draining")
            self._drain_task = asyncio.create_task(self.services.drain())
            self._drain_task.add_done_callback(lambda _: self.stop())

    def stop(self) -> None:
        self._stop_event.set()

    def _handle_signal(self) -> None:
        if self._drain_task is None:
            self.start_drain()
        else:
            self.stop()

    async def _add_services(self) -> None:
        node = self._node
        self._static_status = NodeStatus(
            id=node.id,
            roles=node.roles,
            state="starting",
            address=node.address,
            pid=os.getpid(),
            data_dir=node.data_dir,
            user=self._config.credential.user,
            user_id=os.geteuid(),
            version=get_release(),
            volume=create_data_directory(node.data_dir),
        )
        self.services.add(ProcessMetrics(self._server, self._config.credential))
        # A node imports only the services of its roles, because imports are most of its start-up.
        if "store" in node.roles:
            with pause_cyclic_gc():
                from recell.server.store_assembly import add_store_services
            await add_store_services(self.services, self._config, node, self._get_status, self._startup)
        if "worker" in node.roles:
            with pause_cyclic_gc():
                from recell.server.worker_assembly import add_worker_services
            await add_worker_services(self.services, self._config, node, self._get_status)

    def _get_status(self) -> NodeStatus:
        metrics = self.services.get_metrics()
        # A worker that loses one store node keeps running the tasks of the others.
        self._is_ready = bool(metrics["ready"]) or (self._is_ready and "store" not in self._node.roles)
        degraded_state, reason = self.services.get_degradation()
        state: NodeState = degraded_state or ("up" if self._is_ready else "starting")
        return replace(
            self._static_status,
            state="draining" if self._drain_task else state,
            metrics=metrics,
            reason=reason,
        )
