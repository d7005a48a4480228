"""Flushes and merges of the index, in steps on the event loop, and the limit that they set for writes."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from recell.storage.durability import is_disk_full, is_resource_exhausted
from recell.storage.engine import StorageEngine
from recell.storage.index import Steps
from recell.storage.pacing import Pacer
from recell.storage.table import CorruptIndexError

# A flush begins at this many rows, and writes wait for it at BACKLOG_FACTOR times as many.
MAX_UNFLUSHED_ROWS = 200_000
BACKLOG_FACTOR = 3
MAX_UNFLUSHED_PACKS = 16
# Merges stop pausing for requests at the first number of runs, and flushes wait for them at the second.
URGENT_RUN_COUNT = 16
MAX_RUN_COUNT = 48
MAINTENANCE_INTERVAL = 0.5
IDLE_INTERVALS_BEFORE_FLUSH = 6
MERGE_WAIT_TIMEOUT = 2.0

_logger = logging.getLogger(__name__)


class IndexUpdater:
    def __init__(
        self,
        engine: StorageEngine,
        pacer: Pacer,
        run_blocking: Callable[[Callable[[], object]], Awaitable[object]],
    ) -> None:
        # Whether the last background update failed for lack of space.
        self.is_disk_full = False
        self._engine = engine
        self._pacer = pacer
        self._run_blocking = run_blocking
        self._flush_lock = asyncio.Lock()
        self._shrink_lock = asyncio.Lock()
        self._is_verifying = False
        self._merges: set[asyncio.Task[None]] = set()

    @property
    def is_updating(self) -> bool:
        is_locked = self._flush_lock.locked() or self._shrink_lock.locked()
        return is_locked or self._is_verifying or bool(self._get_running_merges())

    @property
    def is_backlogged(self) -> bool:
        """Whether the log must wait for a flush before it takes more rows."""
        return self._engine.table.unflushed_row_count >= BACKLOG_FACTOR * MAX_UNFLUSHED_ROWS

    async def run(self) -> None:
        """Run until cancelled. Raises if the disk fails or the index is corrupt."""
        table = self._engine.table
        idle_interval_count = 0
        verification = asyncio.create_task(self._verify_index())
        try:
            while table.corruption is None:
                position = table.durable_position
                await asyncio.sleep(MAINTENANCE_INTERVAL)
                idle_interval_count = idle_interval_count + 1 if position == table.durable_position else 0
                try:
                    if verification.done() and (failure := verification.exception()):
                        verification = asyncio.create_task(self._verify_index())
                        raise failure
                    if self._is_flush_due(idle_interval_count):
                        await self.flush_index()
                    self.is_disk_full = False
                    self._schedule_merge()
                except OSError as error:
                    raise_unless_exhausted(error)
                    self.is_disk_full = is_disk_full(error)
        finally:
            for task in [verification, *self._merges]:
                task.cancel()
        raise table.corruption

    async def flush_index(self) -> None:
        table = self._engine.table
        async with self._flush_lock:
            while self._engine.index.run_count >= MAX_RUN_COUNT and (merges := self._get_running_merges()):
                await asyncio.wait(merges, return_when=asyncio.FIRST_COMPLETED)
            await self._run_steps(table.flush(), lambda: table.unflushed_row_count >= MAX_UNFLUSHED_ROWS)

    async def shrink_index(self) -> None:
        """Merge all runs if that frees enough space, unless a long merge is in progress."""
        files = self._engine.files
        async with self._shrink_lock:
            if merges := self._get_running_merges():
                await asyncio.wait(merges, timeout=MERGE_WAIT_TIMEOUT)
            if not self._get_running_merges():
                await self._run_merge(
                    self._engine.index.shrink(files.get_free_bytes(), files.get_used_bytes())
                )

    def _is_flush_due(self, idle_interval_count: int) -> bool:
        table = self._engine.table
        return (
            table.unflushed_row_count >= MAX_UNFLUSHED_ROWS
            or table.durable_position.pack - table.flushed_position.pack >= MAX_UNFLUSHED_PACKS
            or (table.unflushed_row_count > 0 and idle_interval_count >= IDLE_INTERVALS_BEFORE_FLUSH)
        )

    def _schedule_merge(self) -> None:
        """Raise a finished merge's error. Merges overlap, so that a long one lets no runs accumulate."""
        for task in [task for task in self._merges if task.done()]:
            self._merges.remove(task)
            task.result()
        if steps := self._engine.index.plan_merge(self._engine.files.get_free_bytes()):
            self._merges.add(asyncio.create_task(self._run_merge(steps)))

    def _get_running_merges(self) -> list["asyncio.Task[None]"]:
        return [task for task in self._merges if not task.done()]

    async def _verify_index(self) -> None:
        """Find damage while the other replicas are still intact. It sets `table.corruption`."""
        self._is_verifying = True
        try:
            with contextlib.suppress(CorruptIndexError), self._engine.table.detect_corruption():
                await self._run_steps(self._engine.index.verify_remaining_runs(), lambda: False)
        finally:
            self._is_verifying = False

    async def _run_merge(self, steps: Steps) -> None:
        with self._engine.table.detect_corruption():
            await self._run_steps(steps, lambda: self._engine.index.run_count >= URGENT_RUN_COUNT)

    async def _run_steps(self, steps: Steps, is_urgent: Callable[[], bool]) -> None:
        with contextlib.closing(steps):
            for step in steps:
                if step is not None:
                    await self._run_to_completion(step)
                elif is_urgent():
                    await asyncio.sleep(0)
                else:
                    await self._pacer.pause()

    async def _run_to_completion(self, function: Callable[[], object]) -> None:
        """Delay cancellation until the thread returns, so that no step overlaps its own cleanup."""
        call = asyncio.ensure_future(self._run_blocking(function))
        try:
            await asyncio.shield(call)
        except asyncio.CancelledError:
            await asyncio.wait([call])
            raise


def raise_unless_exhausted(error: OSError) -> None:
    if not is_resource_exhausted(error):
        raise error
    _logger.warning("A disk operation will be retried: %s", error)
