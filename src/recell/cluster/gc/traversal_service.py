"""Runs the phases of traversals on one store node, as a TraversalDriver directs."""

import asyncio
import contextlib
import dataclasses
import itertools
import sqlite3
from collections import Counter
from collections.abc import Iterator

from recell.cluster.gc import messages
from recell.cluster.gc.messages import (
    PartitionResult,
    Phase,
    PhaseRequest,
    PhaseResult,
    Purpose,
    TraversalPlan,
)
from recell.cluster.gc.phases import POSTPONED_COMPACTIONS, SWEPT_CATEGORIES, run_partition_phase
from recell.cluster.gc.schedule import is_space_low
from recell.cluster.gc.traversal import SENT_MARKS, Traversal, check_cycle_epoch
from recell.cluster.gc.verification import read_replica
from recell.cluster.replication.messages import PEER_ROLES
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterError, ClusterUnavailableError, RecellError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.storage.compaction import compact_packs

POLL_TIMEOUT = 5.0
# A failure repeats at most this many seconds of a node's work, and one partition's.
COMMIT_INTERVAL = 2.0
# A node forgets an unfinished traversal when its driver has not called for this long.
DRIVER_TIMEOUT = 120.0
# A node is busy if it receives this many requests a second during the sample (journal/gc-on-busy-nodes.md).
BUSY_REQUEST_RATE = 20
LOAD_SAMPLE_DURATION = 0.5


@dataclasses.dataclass
class _ActiveTraversal:
    traversal: Traversal
    expiry: asyncio.TimerHandle | None = None
    step: tuple[int, int] = (0, 0)
    task: asyncio.Task[None] | None = None
    results: dict[int, PartitionResult] = dataclasses.field(default_factory=dict)
    fatal_error: Exception | None = None

    def cancel_step(self) -> None:
        if self.task is not None:
            self.task.cancel()
            self.task.add_done_callback(lambda task: task.cancelled() or task.exception())
        self.task, self.results = None, {}


class TraversalService:
    """The traversal of the last GC cycle stays, so that the next need not load its marks or scan."""

    def __init__(self, store: StoreService) -> None:
        self._store = store
        self._active: dict[tuple[Purpose, int], _ActiveTraversal] = {}
        self._chunk_numbers = itertools.count(1)
        self._compaction_lock = asyncio.Lock()

    def register(self, server: HandlerTable) -> None:
        engine = self._store.storage.engine
        server.register(messages.BEGIN_TRAVERSAL, self._begin_traversal, PEER_ROLES)
        server.register(messages.END_TRAVERSAL, self._end_traversal, PEER_ROLES)
        server.register(messages.ADD_MARKS, self._add_marks, PEER_ROLES)
        server.register(messages.RUN_PHASE, self._poll_phase, PEER_ROLES)
        server.register(messages.READ_REPLICA, lambda names, _: read_replica(engine, names), PEER_ROLES)

    def close(self) -> None:
        for key in list(self._active):
            self._remove_traversal(key)

    async def _begin_traversal(self, plan: TraversalPlan, peer: Connection) -> None:
        await self._open_traversal(plan, plan.placement_version, may_create=True)

    def _end_traversal(self, plan: TraversalPlan, peer: Connection) -> None:
        active = self._active.get((plan.purpose, plan.generation))
        if active is None or active.traversal.plan != plan:
            return
        if plan.purpose is Purpose.GC and plan.is_durable:
            active.cancel_step()
            active.traversal.end_cycle()
            if active.expiry:
                active.expiry.cancel()
        else:
            self._remove_traversal((plan.purpose, plan.generation))

    def _remove_traversal(self, key: tuple[Purpose, int]) -> None:
        active = self._active.pop(key)
        if active.expiry:
            active.expiry.cancel()
        active.cancel_step()
        active.traversal.close()

    @contextlib.contextmanager
    def _remove_on_fatal_error(self, active: _ActiveTraversal) -> Iterator[None]:
        """An unexpected error may have lost marks in the temporary databases, which have no journal."""
        try:
            yield
        except RecellError:
            raise
        except Exception as error:
            key = (active.traversal.plan.purpose, active.traversal.plan.generation)
            if self._active.get(key) is active:
                self._remove_traversal(key)
            active.fatal_error = error
            if isinstance(error, sqlite3.OperationalError):
                active.fatal_error = ClusterError(
                    f"{self._store.node_id} cannot keep marks in its temporary directory (TMPDIR): {error}"
                )
                raise active.fatal_error from error
            raise

    async def _open_traversal(
        self, plan: TraversalPlan, placement_version: int, *, may_create: bool
    ) -> _ActiveTraversal:
        store, state, key = self._store, self._store.guard.state, (plan.purpose, plan.generation)
        # This adopts the cycle's horizon, so every primary refuses older sessions before any node deletes.
        if plan.epoch and (state.cycle_epoch < plan.epoch or state.horizon < plan.horizon):
            await store.refresh()
        if store.placement.version < placement_version:
            await store.refresh()
        check_cycle_epoch(plan, store)
        active = self._active.get(key)
        if active is None and not may_create:
            raise ClusterUnavailableError(f"traversal {plan.generation} has ended on {store.node_id}")
        if active is None or active.traversal.plan != plan:
            if plan.epoch:
                for other in [item for item in self._active if item != key]:
                    if other[0] in (plan.purpose, Purpose.FSCK):
                        self._remove_traversal(other)
            if active is None:
                active = self._active[key] = _ActiveTraversal(Traversal(plan, store, self._chunk_numbers))
                # A removed traversal may have sent marks that it never reported.
                active.traversal.counts[SENT_MARKS] = int(plan.is_durable)
            active.cancel_step()
            active.step = (0, 0)
            active.traversal.begin_cycle(plan)
            self._postpone_expiry(active, key)
        return active

    def _postpone_expiry(self, active: _ActiveTraversal, key: tuple[Purpose, int]) -> None:
        if active.expiry:
            active.expiry.cancel()
        active.expiry = asyncio.get_running_loop().call_later(DRIVER_TIMEOUT, self._remove_traversal, key)

    async def _add_marks(self, request: messages.MarkRequest, peer: Connection) -> None:
        plan = request.plan
        active = await self._open_traversal(plan, plan.placement_version, may_create=plan.is_durable)
        with self._remove_on_fatal_error(active):
            await active.traversal.receive_chunks(request.chunks)

    async def _poll_phase(self, request: PhaseRequest, peer: Connection) -> PhaseResult:
        plan = request.plan
        active = await self._open_traversal(plan, request.placement_version, may_create=plan.is_durable)
        self._postpone_expiry(active, (plan.purpose, plan.generation))
        if request.step < active.step:
            raise ClusterUnavailableError("another store node has resumed the traversal")
        if request.step > active.step:
            active.cancel_step()
            active.step = request.step
        if active.task is None:
            indexes = [index for index in request.indexes if index not in active.results]
            active.task = asyncio.create_task(self._run_step(active, request.phase, indexes))
        task = active.task
        await asyncio.wait([task], timeout=POLL_TIMEOUT)
        if active.fatal_error:
            raise active.fatal_error
        if active.task is not task:
            raise ClusterUnavailableError("the traversal has ended, or another store node has resumed it")
        error = task.exception() if task.done() else None
        if error and not active.results:
            active.task = None
            raise error
        if task.done() and not error:
            active.task = None
        result = PhaseResult(active.results, dict(active.traversal.counts))
        active.results, active.traversal.counts = {}, Counter()
        return result

    async def _run_step(self, active: _ActiveTraversal, phase: Phase, indexes: list[int]) -> None:
        with self._remove_on_fatal_error(active):
            await self._run_phase(active, phase, indexes)

    async def _run_phase(self, active: _ActiveTraversal, phase: Phase, indexes: list[int]) -> None:
        traversal, get_time = active.traversal, asyncio.get_running_loop().time
        if phase in (Phase.COMPACT, Phase.COMPACT_UNLESS_BUSY):
            if indexes and phase is Phase.COMPACT_UNLESS_BUSY and await self._should_postpone_compaction():
                traversal.counts[POSTPONED_COMPACTIONS] += 1
            elif indexes:
                freed_bytes = await self._compact_storage()
                traversal.counts["freed_disk_bytes"] += freed_bytes
            active.results |= dict.fromkeys(indexes, PartitionResult())
            return
        remaining = indexes[::-1]
        try:
            while remaining:
                results, partitions, deadline = {}, [], get_time() + COMMIT_INTERVAL
                while remaining and get_time() < deadline:
                    index = remaining.pop()
                    if phase is not Phase.VERIFY:
                        partitions.append(traversal.get_partition(index))
                    results[index] = await run_partition_phase(traversal, phase, index)
                if phase in SWEPT_CATEGORIES and traversal.plan.purpose is Purpose.GC:
                    # The sweep did not see what an aborted cycle deleted here. A backup may still hold that.
                    await self._store.delete([], [])
                await traversal.commit()
                for partition in partitions:
                    traversal.check_partition(partition)
                active.results |= results
        except ClusterUnavailableError as error:
            if not error.has_exhausted_retries:
                raise
            traversal.check_plan()
            # The client counts this wait as progress, so it would resume the traversal forever.
            raise ClusterError(str(error)) from None

    async def _should_postpone_compaction(self) -> bool:
        """No node's traversal sends requests during this phase, so only those of clients count."""
        storage = self._store.storage
        if is_space_low(storage.engine):
            return False
        initial_count = storage.pacer.request_count
        await asyncio.sleep(LOAD_SAMPLE_DURATION)
        return storage.pacer.request_count - initial_count >= BUSY_REQUEST_RATE * LOAD_SAMPLE_DURATION

    async def _compact_storage(self) -> int:
        async with self._compaction_lock:
            freed_bytes = await compact_packs(self._store.storage)
        # The log of the next cycle's marks would make the pack with the last moved blobs worth rewriting.
        self._store.storage.engine.end_pack()
        return freed_bytes
