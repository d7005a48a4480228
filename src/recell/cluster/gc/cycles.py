"""GC cycles and fsck as sequences of phases, which begin anew or continue from their saved progress."""

import math
import secrets

import msgspec

from recell.cluster.coordinator import Coordinator
from recell.cluster.gc import marks
from recell.cluster.gc.damage import find_damaged_notebooks, require_readable_checkpoints
from recell.cluster.gc.driver import DriverActivity, TraversalDriver, check_records_complete
from recell.cluster.gc.messages import GcMode, GcRequest, Phase, Purpose, TraversalPlan
from recell.cluster.gc.phases import MISSING_RECORDS, POSTPONED_COMPACTIONS, UNSWEPT_PARTITIONS
from recell.cluster.gc.progress import Generation, Progress, ProgressRecord
from recell.cluster.gc.roots import Roots, begin_cycle, read_roots, remove_expired_records
from recell.cluster.gc.tracing import EXAMINED_OBJECTS
from recell.cluster.gc.traversal import OutdatedMarksError
from recell.cluster.gc.use_times import compute_cutoff
from recell.cluster.placement import Placement
from recell.cluster.store_service import StoreService
from recell.formats.errors import ClusterError, ClusterUnavailableError, StorageFullError

FULL_CYCLE_INTERVAL = 7 * 86400.0
# Compaction scans a node's index, so a cycle of GcMode.ROUTINE omits it until this much of the store is dead.
# One of GcMode.AUTOMATIC then omits it on busy nodes.
MIN_COMPACTED_FRACTION = 0.01
# A mark is stored again whenever it rises. So a cycle is full once the routine ones have examined this many
# times as many objects as the last full one, and at least MIN_EXAMINED_LIMIT.
EXAMINED_LIMIT_FACTOR = 3
MIN_EXAMINED_LIMIT = 2_000_000

MARK_PHASES = (Phase.TRACE_ROOTS, Phase.SCAN)
# Each sweep marks the references of its survivors, so referrers are swept before what they reference.
SWEEP_PHASES = (
    Phase.TRACE,
    Phase.SWEEP_CELL_ENTRIES,
    Phase.TRACE,
    Phase.SWEEP_TASK_ENTRIES,
    Phase.TRACE,
    Phase.SWEEP_BLOBS,
)
FSCK_PHASES = (Phase.VERIFY, Phase.TRACE, Phase.COMPARE_REPLICAS, Phase.DISCARD_MARKS)

_ACCUMULATED_COUNTS = ("reclaimed_", "freed_disk_bytes", EXAMINED_OBJECTS, "is_full")


async def fetch_indexed_placement(store: StoreService) -> Placement:
    await store.refresh()
    check_records_complete(store.placement, range(len(store.placement.partitions)))
    return store.placement


def create_plan(purpose: Purpose, generation: int, placement: Placement, roots: Roots) -> TraversalPlan:
    return TraversalPlan(
        purpose, generation, placement.version, placement.loss_version, bool(roots.attached_namespaces)
    )


class CycleRunner:
    """Runs one command: a GC cycle for a `request`, and otherwise fsck."""

    def __init__(
        self,
        store: StoreService,
        coordinator: Coordinator,
        request: GcRequest | None,
        activity: DriverActivity,
    ) -> None:
        self._store = store
        self._coordinator = coordinator
        self._request = request
        self._activity = activity
        self._get_time = store.storage.engine.get_time
        self._record = ProgressRecord(coordinator, Purpose.GC if request else Purpose.FSCK)

    async def run_command(self, after_epoch: int) -> tuple[Progress, bool]:
        """Return the outcome of a command that began after `after_epoch`, and whether this call ended it."""
        if self._request and self._request.is_dry_run:
            with self._store.maintenance.defer_until_exit():
                return await self._simulate_cycle(self._request), True
        await self._store.refresh()
        progress = await self._record.load_progress()
        is_continued = progress is not None and progress.can_answer(self._request, after_epoch)
        if progress and is_continued and progress.is_finished:
            return progress, False
        try:
            return await self._finish_command(progress, is_continued, is_durable=True), True
        except OutdatedMarksError:
            return await self._finish_command(None, False, is_durable=True), True
        except StorageFullError:
            # A nearly full node has no room for marks. They then stay in temporary files.
            with self._store.maintenance.defer_until_exit():
                return await self._finish_command(None, False, is_durable=False), True

    async def _finish_command(
        self, previous: Progress | None, is_continued: bool, is_durable: bool
    ) -> Progress:
        while True:
            if previous and is_continued and self._can_resume(previous):
                await self._record.save_progress(previous)
                driver = TraversalDriver(self._store, self._activity, previous, self._record)
            else:
                driver = await self._begin_cycle(previous, is_continued, is_durable)
            progress = driver.progress
            try:
                await (self._collect_garbage(driver) if self._request else driver.run_stages(FSCK_PHASES))
            except ClusterError as error:
                if not isinstance(error, ClusterUnavailableError):
                    progress.has_failed = True
                    await driver.save_progress()
                if progress.has_failed or not is_durable:
                    await driver.end_traversal()
                raise
            if self._needs_repetition(progress):
                previous, is_continued, progress.is_repeated, progress.stage = progress, True, True, None
                continue
            progress.is_finished = True
            await driver.save_progress()
            await driver.end_traversal()
            return progress

    def _can_resume(self, progress: Progress) -> bool:
        is_current = progress.plan.epoch == self._store.guard.state.cycle_epoch
        return progress.stage is not None and is_current and self._has_marks(progress)

    def _has_marks(self, progress: Progress) -> bool:
        return progress.plan.is_durable and progress.plan.loss_version == self._store.placement.loss_version

    def _needs_repetition(self, progress: Progress) -> bool:
        """A primary without the stamps of this cycle can delete in the next one, which reuses the marks."""
        has_failed_over = self._store.placement.version != progress.plan.placement_version
        return has_failed_over and bool(progress.counts.get(UNSWEPT_PARTITIONS)) and not progress.is_repeated

    async def _begin_cycle(
        self, previous: Progress | None, is_continued: bool, is_durable: bool
    ) -> TraversalDriver:
        placement, request, now = await fetch_indexed_placement(self._store), self._request, self._get_time()
        if request:
            await remove_expired_records(self._coordinator, now)
        roots = await begin_cycle(self._coordinator)
        epoch = roots.state.epoch
        plan = msgspec.structs.replace(
            create_plan(Purpose.GC if request else Purpose.FSCK, epoch, placement, roots),
            is_durable=is_durable,
            epoch=epoch,
            horizon=roots.state.horizon,
            cutoff=compute_cutoff(now, request.keep_unused) if request else 0.0,
        )
        progress = Progress(plan, request, epoch, Generation(now))
        if request:
            progress.generation.uncompacted_bytes = previous.generation.uncompacted_bytes if previous else 0
            self._reuse_marks(progress, previous, roots, is_continued)
            if previous and is_continued:
                progress.first_epoch, progress.is_repeated = previous.first_epoch, previous.is_repeated
                counts = previous.counts.items()
                progress.counts = {
                    name: count for name, count in counts if name.startswith(_ACCUMULATED_COUNTS)
                }
            progress.counts["open_sessions"] = len(roots.session_epochs)
            if progress.plan.generation == epoch:
                progress.counts["is_full"] = 1
        # No node deletes an earlier generation's marks while the record still names it.
        await self._record.save_progress(progress)
        driver = TraversalDriver(self._store, self._activity, progress, self._record)
        await driver.send_roots({marks.ROOTED: roots.list_marks()})
        return driver

    def _reuse_marks(
        self, progress: Progress, previous: Progress | None, roots: Roots, is_continued: bool
    ) -> None:
        """Add `progress` to the generation of `previous`, unless its request needs a full cycle."""
        request, plan = progress.request, progress.plan
        assert request is not None
        if previous and self._has_marks(previous):
            generation = previous.generation
            unchanged_count = roots.count_unchanged_records(generation.root_revision)
            generation.has_removed_roots |= unchanged_count != generation.root_count
            examined_count = previous.counts.get(EXAMINED_OBJECTS, 0)
            if previous.counts.get("is_full"):
                generation.full_examined_count = examined_count
            elif not is_continued:  # A continued command keeps its counts.
                generation.routine_examined_count += examined_count
            examined_limit = max(MIN_EXAMINED_LIMIT, EXAMINED_LIMIT_FACTOR * generation.full_examined_count)
            is_recent = (
                abs(self._get_time() - generation.start_time) < FULL_CYCLE_INTERVAL
                and generation.routine_examined_count <= examined_limit
            )
            is_exact = bool(request.keep_unused) and not generation.has_removed_roots
            is_allowed = request.mode is GcMode.ROUTINE or (request.mode is GcMode.AUTOMATIC and is_exact)
            if is_continued or (is_allowed and is_recent and plan.cutoff >= math.floor(previous.plan.cutoff)):
                # The marks that survivors left at the previous cutoff must not protect anything now.
                cutoff = max(plan.cutoff, math.nextafter(previous.plan.cutoff, math.inf))
                progress.plan = msgspec.structs.replace(
                    plan, generation=previous.plan.generation, cutoff=cutoff
                )
                progress.generation = generation
        progress.generation.root_revision = roots.revision
        progress.generation.root_count = len(roots.record_revisions)

    async def _simulate_cycle(self, request: GcRequest) -> Progress:
        placement, roots = await fetch_indexed_placement(self._store), await read_roots(self._coordinator)
        plan = msgspec.structs.replace(
            create_plan(Purpose.DRY_RUN, secrets.randbits(63), placement, roots),
            horizon=roots.compute_horizon(roots.state.epoch + 1),
            cutoff=compute_cutoff(self._get_time(), request.keep_unused),
        )
        counts = {"open_sessions": len(roots.session_epochs), "is_full": 1}
        driver = TraversalDriver(
            self._store, self._activity, Progress(plan, request, roots.state.epoch + 1, counts=counts)
        )
        try:
            await driver.send_roots({marks.ROOTED: roots.list_marks()})
            await self._mark_and_sweep(driver)
        finally:
            await driver.end_traversal()
        return driver.progress

    async def _mark_and_sweep(self, driver: TraversalDriver) -> None:
        await driver.run_stages(MARK_PHASES)
        if driver.progress.counts.get(MISSING_RECORDS):
            roots = await read_roots(self._coordinator)
            require_readable_checkpoints(await find_damaged_notebooks(self._store.client, roots))
            driver.progress.counts[MISSING_RECORDS] = 0
        await driver.run_stages(MARK_PHASES + SWEEP_PHASES)

    async def _collect_garbage(self, driver: TraversalDriver) -> None:
        await self._mark_and_sweep(driver)
        progress = driver.progress
        if self._needs_repetition(progress):
            return
        counts, generation = progress.counts, progress.generation
        dead_bytes = generation.uncompacted_bytes + counts.get("reclaimed_bytes", 0)
        assert self._request is not None
        mode, is_due = self._request.mode, dead_bytes > MIN_COMPACTED_FRACTION * counts.get("live_bytes", 0)
        if is_due or counts.get("is_full") or mode is not GcMode.ROUTINE:
            phase = Phase.COMPACT_UNLESS_BUSY if mode is GcMode.AUTOMATIC and not is_due else Phase.COMPACT
            await driver.run_stages((*MARK_PHASES, *SWEEP_PHASES, phase))
            dead_bytes = dead_bytes if counts.get(POSTPONED_COMPACTIONS) else 0
        generation.uncompacted_bytes = dead_bytes
