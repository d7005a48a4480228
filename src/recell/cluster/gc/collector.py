"""Answers the requests for GC, fsck and usage accounting."""

from collections.abc import Awaitable, Callable

import msgspec

from recell.cluster.catalog_messages import AuditEvent
from recell.cluster.catalog_tables import make_audit_write
from recell.cluster.coordinator import Coordinator
from recell.cluster.gc import messages
from recell.cluster.gc.cycles import CycleRunner
from recell.cluster.gc.driver import DriverActivity
from recell.cluster.gc.guard import GC_STATE_KEY, decode_gc_state
from recell.cluster.gc.messages import FsckReport, GcReport, GcRequest, UsageReport
from recell.cluster.gc.progress import Progress
from recell.cluster.gc.request_queue import RequestQueue
from recell.cluster.gc.usage import UsageMeter
from recell.cluster.limits import read_limits
from recell.cluster.store_service import StoreService
from recell.formats.errors import InvalidInputError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Request, Response


class Collector:
    """Clients call the primary of partition 0, so that cycles take turns. A later one ends an earlier one."""

    def __init__(self, store: StoreService, coordinator: Coordinator) -> None:
        self._store = store
        self._coordinator = coordinator
        self._queue = RequestQueue()
        self._usage_queue = RequestQueue()
        self._activity = DriverActivity()
        self._usage_meter = UsageMeter(store, coordinator, self._activity)
        self._metrics = dict.fromkeys(
            ["gc_cycles_total", "gc_full_cycles_total", "gc_reclaimed_bytes_total"], 0.0
        )

    def register(self, server: HandlerTable) -> None:
        server.register(messages.COLLECT, self._wrap_in_window(self._collect_garbage))
        server.register(messages.CHECK, self._wrap_in_window(self._check_store))
        server.register(messages.MEASURE_USAGE, self._wrap_in_window(self._measure_usage))
        server.register(messages.GET_EPOCH, lambda request, peer: self._fetch_epoch())
        server.register(messages.PING, lambda request, peer: self._activity.is_running)

    def get_metrics(self) -> dict[str, float]:
        return self._metrics

    def _wrap_in_window(
        self, handler: Callable[[Request, Connection], Awaitable[Response]]
    ) -> Callable[[Request, Connection], Awaitable[Response]]:
        async def handle_request(request: Request, peer: Connection) -> Response:
            with self._store.maintenance.keep_open():
                return await handler(request, peer)

        return handle_request

    async def _fetch_epoch(self) -> int:
        return decode_gc_state((await self._coordinator.read(GC_STATE_KEY)).get_value(GC_STATE_KEY)).epoch

    async def _collect_garbage(self, request: GcRequest, peer: Connection) -> GcReport:
        if not request.keep_unused >= 0:
            raise InvalidInputError(f"keep_unused must be at least 0 seconds, got {request.keep_unused}")
        keep_unused = request.keep_unused
        if peer.identity.role != "admin":
            keep_unused = max(keep_unused, (await read_limits(self._coordinator)).min_retention)
        options = msgspec.structs.replace(request, keep_unused=keep_unused, after_epoch=None)
        counts = (await self._run_command(options, request.after_epoch, peer)).counts
        fields = {"is_full": bool(counts.get("is_full")), "keep_unused": keep_unused}
        return msgspec.convert({**counts, **fields}, GcReport)

    async def _check_store(self, after_epoch: int | None, peer: Connection) -> FsckReport:
        progress = await self._run_command(None, after_epoch, peer)
        recovering_count = sum(not item.is_clean for item in self._store.placement.partitions)
        fields = {"problems": progress.problems, "recovering_partitions": recovering_count}
        return msgspec.convert({**progress.counts, **fields}, FsckReport)

    async def _measure_usage(self, request: None, peer: Connection) -> UsageReport:
        with self._store.maintenance.defer_until_exit():
            return await self._usage_queue.run_request(None, self._usage_meter.measure_usage)

    async def _run_command(
        self, request: GcRequest | None, after_epoch: int | None, peer: Connection
    ) -> Progress:
        min_epoch = await self._fetch_epoch() if after_epoch is None else after_epoch

        async def execute() -> Progress:
            runner = CycleRunner(self._store, self._coordinator, request, self._activity)
            progress, is_new = await runner.run_command(min_epoch)
            if request and is_new and not request.is_dry_run:
                await self._record_cycle(peer, request, progress)
            return progress

        # The shared execution may have resumed an earlier caller's command.
        while (progress := await self._queue.run_request(request, execute)).first_epoch <= min_epoch:
            min_epoch = min(min_epoch, await self._fetch_epoch())  # A restore may have lowered the epoch.
        return progress

    async def _record_cycle(self, peer: Connection, request: GcRequest, progress: Progress) -> None:
        reclaimed_bytes = progress.counts.get("reclaimed_bytes", 0)
        self._metrics["gc_cycles_total"] += 1
        self._metrics["gc_full_cycles_total"] += progress.counts.get("is_full", 0)
        self._metrics["gc_reclaimed_bytes_total"] += reclaimed_bytes
        if reclaimed_bytes:
            detail = f"{reclaimed_bytes} bytes unused for {request.keep_unused:.0f} s"
            event = AuditEvent(self._store.storage.engine.get_time(), peer.identity.user, "gc", "", detail)
            await self._coordinator.transact({}, make_audit_write(event))
