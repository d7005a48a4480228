"""Runs the phases of traversals on one store node, as a TraversalDriver directs."""

import asyncio
import dataclasses
import functools
from collections.abc import Awaitable, Callable

from recell.cluster.gc import messages
from recell.cluster.gc.messages import Phase, PhaseResult, TraversalPlan
from recell.cluster.gc.sweep import CELL_KINDS, TASK_KINDS, Sweeper
from recell.cluster.gc.traversal import Traversal
from recell.cluster.gc.verification import compare_replicas, read_replica, verify_storage
from recell.cluster.replication.messages import PEER_ROLES
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable

POLL_TIMEOUT = 5.0
# A traversal ends when its driver has not called for this long.
DRIVER_TIMEOUT = 120.0


@dataclasses.dataclass
class _ActiveTraversal:
    traversal: Traversal
    expiry: asyncio.TimerHandle
    step_number: int = 0
    step: asyncio.Task[PhaseResult] | None = None


class TraversalService:
    def __init__(self, store: StoreService) -> None:
        self._store = store
        self._active: dict[str, _ActiveTraversal] = {}
        sweeper = Sweeper()
        self._phases: dict[Phase, Callable[[Traversal], Awaitable[None]]] = {
            Phase.TRACE: Traversal.trace_marks,
            Phase.SWEEP_CELL_ENTRIES: functools.partial(sweeper.sweep_entries, kinds=CELL_KINDS),
            Phase.SWEEP_TASK_ENTRIES: functools.partial(sweeper.sweep_entries, kinds=TASK_KINDS),
            Phase.SWEEP_BLOBS: sweeper.sweep_blobs,
            Phase.COMPACT: sweeper.compact_storage,
            Phase.VERIFY: verify_storage,
            Phase.COMPARE_REPLICAS: compare_replicas,
        }

    def register(self, server: HandlerTable) -> None:
        engine = self._store.storage.engine
        server.register(messages.BEGIN_TRAVERSAL, self._begin_traversal, PEER_ROLES)
        server.register(messages.END_TRAVERSAL, lambda name, _: self._end_traversal(name), PEER_ROLES)
        server.register(messages.ADD_MARKS, self._add_marks, PEER_ROLES)
        server.register(messages.RUN_PHASE, self._poll_phase, PEER_ROLES)
        server.register(messages.READ_REPLICA, lambda names, _: read_replica(engine, names), PEER_ROLES)

    def close(self) -> None:
        for traversal_id in list(self._active):
            self._end_traversal(traversal_id)

    async def _begin_traversal(self, plan: TraversalPlan, peer: Connection) -> None:
        # This adopts the cycle's horizon, so every primary refuses older sessions before any node deletes.
        await self._store.refresh()
        traversal = Traversal(plan, self._store)
        self._active[plan.traversal_id] = _ActiveTraversal(
            traversal, self._schedule_expiry(plan.traversal_id)
        )

    def _end_traversal(self, traversal_id: str) -> None:
        if active := self._active.pop(traversal_id, None):
            active.expiry.cancel()
            if active.step is not None:
                active.step.cancel()
                active.step.add_done_callback(lambda step: step.cancelled() or step.exception())
            active.traversal.close()

    def _add_marks(self, request: messages.MarkRequest, peer: Connection) -> None:
        self._get_active(request.traversal_id).traversal.marks.add(request.marks)

    async def _poll_phase(self, request: messages.PhaseRequest, peer: Connection) -> PhaseResult | None:
        active = self._get_active(request.traversal_id)
        active.expiry.cancel()
        active.expiry = self._schedule_expiry(request.traversal_id)
        if active.step is None or active.step_number < request.step_number:
            active.step_number = request.step_number
            active.step = asyncio.create_task(self._run_phase(active.traversal, request.phase))
        step = active.step
        await asyncio.wait([step], timeout=POLL_TIMEOUT)
        return step.result() if step.done() and not step.cancelled() else None

    async def _run_phase(self, traversal: Traversal, phase: Phase) -> PhaseResult:
        try:
            await self._phases[phase](traversal)
        except ClusterUnavailableError as error:
            if not error.has_exhausted_retries:
                raise
            traversal.check_placement()
            # The client counts this wait as progress, so it would repeat the traversal forever.
            raise ClusterError(str(error)) from None
        traversal.check_placement()
        return traversal.take_result()

    def _get_active(self, traversal_id: str) -> _ActiveTraversal:
        if traversal_id not in self._active:
            raise ClusterUnavailableError(f"traversal {traversal_id} has ended on {self._store.node_id}")
        return self._active[traversal_id]

    def _schedule_expiry(self, traversal_id: str) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(DRIVER_TIMEOUT, self._end_traversal, traversal_id)
