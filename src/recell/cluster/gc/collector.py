"""GC, fsck and usage accounting as sequences of traversal phases."""

import contextlib
import uuid
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec

from recell.cluster.catalog_messages import AuditEvent, Run
from recell.cluster.catalog_tables import make_audit_write
from recell.cluster.content_client import ContentClient
from recell.cluster.coordinator import Coordinator
from recell.cluster.gc import marks, messages
from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.gc.guard import GC_STATE_KEY, decode_gc_state
from recell.cluster.gc.messages import (
    FsckReport,
    GcReport,
    GcRequest,
    Phase,
    TraversalPlan,
    Usage,
    UsageReport,
)
from recell.cluster.gc.request_queue import RequestQueue
from recell.cluster.gc.roots import Roots, begin_cycle, read_roots, remove_expired_records
from recell.cluster.gc.traversal import MISSING_RECORDS
from recell.cluster.placement import Placement
from recell.cluster.reachability import load_task_tables
from recell.cluster.store_client import StoreClient
from recell.cluster.store_service import StoreService
from recell.formats.checkpoint import Checkpoint
from recell.formats.errors import (
    ClusterError,
    ClusterUnavailableError,
    ContentMissingError,
    InvalidInputError,
)
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.rpc.method import Request, Response

# Each phase marks its survivors for the next, so referrers are swept before what they reference.
SWEEP_PHASES = (Phase.SWEEP_CELL_ENTRIES, Phase.SWEEP_TASK_ENTRIES, Phase.SWEEP_BLOBS)


class Collector:
    """Clients call the primary of partition 0, so that cycles take turns. Overlapping ones are safe too."""

    def __init__(self, store: StoreService, coordinator: Coordinator) -> None:
        self._store = store
        self._coordinator = coordinator
        self._get_time = store.storage.engine.get_time
        self._queue = RequestQueue()
        self._traversal_count = 0
        self._metrics = {"gc_cycles_total": 0.0, "gc_reclaimed_bytes_total": 0.0}

    def register(self, server: HandlerTable) -> None:
        server.register(messages.COLLECT, self._wrap_in_window(self._collect_garbage))
        server.register(messages.CHECK, self._wrap_in_window(self._check_store))
        server.register(messages.MEASURE_USAGE, self._wrap_in_window(self._measure_usage))
        server.register(messages.GET_EPOCH, self._get_epoch)
        server.register(messages.PING, lambda request, peer: self._traversal_count > 0)

    def get_metrics(self) -> dict[str, float]:
        return self._metrics

    def _wrap_in_window(
        self, handler: Callable[[Request, Connection], Awaitable[Response]]
    ) -> Callable[[Request, Connection], Awaitable[Response]]:
        async def handle_request(request: Request, peer: Connection) -> Response:
            with self._store.maintenance.keep_open():
                return await handler(request, peer)

        return handle_request

    async def _get_epoch(self, request: None, peer: Connection) -> int:
        return decode_gc_state((await self._coordinator.read(GC_STATE_KEY)).get_value(GC_STATE_KEY)).epoch

    async def _collect_garbage(self, request: GcRequest, peer: Connection) -> GcReport:
        if not request.keep_unused >= 0:
            raise InvalidInputError(f"keep_unused must be at least 0 seconds, got {request.keep_unused}")
        return await self._queue.run_request(request, lambda: self._run_cycle(request, peer))

    async def _run_cycle(self, request: GcRequest, peer: Connection) -> GcReport:
        placement = await self._fetch_indexed_placement()
        if request.is_dry_run:
            roots = await read_roots(self._coordinator)
            horizon = roots.compute_horizon(roots.state.epoch + 1)
        else:
            await remove_expired_records(self._coordinator, self._get_time())
            roots = await begin_cycle(self._coordinator)
            horizon = roots.state.horizon
        async with self._create_driver(placement, roots, request=request, horizon=horizon) as driver:
            await driver.trace_marks(roots.list_marks())
            if driver.counts[MISSING_RECORDS]:
                damaged_names = await _find_damaged_notebooks(self._store.client, roots)
                _require_readable_checkpoints(damaged_names)
            for phase in SWEEP_PHASES:
                await driver.run_phase(phase)
                await driver.trace_marks()
            if not request.is_dry_run:
                await self._record_cycle(peer, request, driver.counts["reclaimed_bytes"])
                await driver.run_phase(Phase.COMPACT)
        return msgspec.convert({**driver.counts, "open_sessions": len(roots.session_epochs)}, GcReport)

    async def _check_store(self, request: None, peer: Connection) -> FsckReport:
        return await self._queue.run_request(request, self._run_check)

    async def _run_check(self) -> FsckReport:
        placement = await self._fetch_indexed_placement()
        roots = await read_roots(self._coordinator)
        async with self._create_driver(placement, roots, reports_missing_blobs=True) as driver:
            await driver.run_phase(Phase.VERIFY)
            await driver.trace_marks(roots.list_marks())
            await driver.run_phase(Phase.COMPARE_REPLICAS)
        driver.counts["recovering_partitions"] = sum(not item.is_clean for item in placement.partitions)
        return msgspec.convert({**driver.counts, "problems": driver.problems}, FsckReport)

    async def _measure_usage(self, request: None, peer: Connection) -> UsageReport:
        placement = await self._fetch_indexed_placement()
        roots = await read_roots(self._coordinator)
        runs_by_notebook, runs_by_user = defaultdict(set), defaultdict(set)
        for run in roots.runs:
            runs_by_notebook[run.name].add(run)
            runs_by_user[run.name.partition("/")[0] if "/" in run.name else run.user].add(run)

        async def measure_runs(name: str, runs: set[Run]) -> Usage:
            async with self._create_driver(placement, roots) as driver:
                await driver.trace_marks(
                    marks.make_content_mark(marks.OPTIONAL_CHECKPOINT, run.checkpoint, run.namespace)
                    for run in runs
                )
            return Usage(name, len(runs), driver.counts["traced_bytes"])

        return UsageReport(
            notebooks=[await measure_runs(*group) for group in sorted(runs_by_notebook.items())],
            users=[await measure_runs(*group) for group in sorted(runs_by_user.items())],
        )

    async def _fetch_indexed_placement(self) -> Placement:
        await self._store.refresh()
        placement = self._store.placement
        if degraded_count := sum(not partition.has_all_records for partition in placement.partitions):
            raise ClusterUnavailableError(
                f"{degraded_count} of {len(placement.partitions)} partitions lack a complete replica "
                "of the index"
            )
        return placement

    @contextlib.asynccontextmanager
    async def _create_driver(
        self, placement: Placement, roots: Roots, **plan_fields: object
    ) -> AsyncIterator[TraversalDriver]:
        plan = TraversalPlan(uuid.uuid4().hex, placement.version, bool(roots.attached_namespaces))
        plan = msgspec.structs.replace(plan, **plan_fields)
        async with TraversalDriver(self._store.client, placement, plan) as driver:
            self._traversal_count += 1
            try:
                yield driver
            finally:
                self._traversal_count -= 1

    async def _record_cycle(self, peer: Connection, request: GcRequest, reclaimed_bytes: int) -> None:
        self._metrics["gc_cycles_total"] += 1
        self._metrics["gc_reclaimed_bytes_total"] += reclaimed_bytes
        if reclaimed_bytes:
            detail = f"{reclaimed_bytes} bytes unused for {request.keep_unused:.0f} s"
            event = AuditEvent(self._get_time(), peer.identity.user, "gc", "", detail)
            await self._coordinator.transact({}, make_audit_write(event))


async def _find_damaged_notebooks(client: StoreClient, roots: Roots) -> list[str]:
    """Return the notebooks with a checkpoint whose manifest or task tree is lost, hiding intact results.

    A restored run without a manifest counts as pruned once its notebook has a later run.
    """
    contents = ContentClient(client)
    heads = {run.name: run for run in sorted(roots.runs, key=lambda run: run.committed_at)}
    names = set()
    for run in roots.runs:
        if run.name not in names and roots.attached_namespaces.isdisjoint(roots.find_required_imports(run)):
            checkpoint = None
            try:
                (checkpoint,) = await contents.load_records([run.checkpoint], Checkpoint)
                await load_task_tables(contents, [cell.tasks for cell in checkpoint.cells])
            except ContentMissingError:
                if checkpoint or not run.is_restored or run == heads[run.name]:
                    names.add(run.name)
    return sorted(names)


def _require_readable_checkpoints(names: list[str]) -> None:
    if names:
        raise ClusterError(
            f"Nothing was collected, because a checkpoint of {', '.join(names)} is unreadable; "
            "see `recell fsck`, then import it again or drop it with `recell prune` or `recell delete`"
        )
