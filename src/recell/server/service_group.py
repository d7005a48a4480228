"""Drives the optional life-cycle methods of a node's services."""

import asyncio
import logging
from collections.abc import Callable
from typing import Any, TypeVar

from recell.rpc.server import Server
from recell.server.status import NodeState

_CANCEL_TIMEOUT = 5.0
_logger = logging.getLogger(__name__)

Service = TypeVar("Service")


class ServiceGroup:
    """A service is an object with any of these methods:

    - `register(server)` adds its RPC handlers.
    - `async run()` works in the background until it is cancelled. An exception stops the node.
    - `async drain()` finishes or hands over its work before a graceful stop, while `run` continues.
    - `close()` releases its resources. Services close in the reverse order of `add`.
    - `get_metrics() -> dict[str, float]`. The node is starting while any service reports `ready` as 0.
    - `get_degradation() -> (state or None, reason)` gives the node's status a reason, unless that is empty.
    """

    def __init__(self, server: Server) -> None:
        self._server = server
        self._services: list[object] = []

    def add(self, service: Service) -> Service:
        self._services.append(service)
        if hasattr(service, "register"):
            service.register(self._server)
        return service

    def get_metrics(self) -> dict[str, float]:
        reports = [get_metrics() for get_metrics in self._get_methods("get_metrics")]
        metrics = {name: float(value) for report in reports for name, value in report.items()}
        return metrics | {"ready": float(all(report.get("ready", 1) for report in reports))}

    def get_degradation(self) -> tuple[NodeState | None, str]:
        reports = [get_degradation() for get_degradation in self._get_methods("get_degradation")]
        return next((report for report in reports if report[1]), (None, ""))

    async def run_until(self, stop_event: asyncio.Event) -> None:
        """Run every service until `stop_event` is set, or re-raise the first failure."""
        stop_task = asyncio.create_task(stop_event.wait())
        pending = {stop_task, *(asyncio.create_task(run()) for run in self._get_methods("run"))}
        try:
            while stop_task in pending:
                finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in finished:
                    task.result()
        finally:
            for task in pending:
                task.cancel()
            await asyncio.wait({stop_task, *pending}, timeout=_CANCEL_TIMEOUT)

    async def drain(self) -> None:
        for drain in reversed(self._get_methods("drain")):
            try:
                await drain()
            except Exception:
                _logger.exception("%s failed", drain.__qualname__)

    def close(self) -> None:
        for close in reversed(self._get_methods("close")):
            close()

    def _get_methods(self, name: str) -> list[Callable[[], Any]]:
        return [getattr(service, name) for service in self._services if hasattr(service, name)]
