"""Starts GC cycles periodically, and when this node's disk fills."""

import asyncio
import logging

import msgspec

from recell.cluster.coordinator import Coordinator
from recell.cluster.gc.client import COLLECTOR_NAME, call_collector
from recell.cluster.gc.messages import COLLECT, GcMode, GcRequest, Purpose
from recell.cluster.gc.progress import ProgressRecord
from recell.cluster.store_service import StoreService
from recell.formats.errors import RecellError
from recell.storage.engine import StorageEngine

CHECK_INTERVAL = 30.0
CYCLE_INTERVAL = 6 * 3600.0
LOW_SPACE_CYCLE_INTERVAL = 600.0
# Space is low when the free bytes are under this fraction of the bytes in packs.
LOW_SPACE_FRACTION = 0.15
FULL_DISK_KEEP_UNUSED = 86400.0

_LAST_START_KEY = "gc/last-scheduled-start"

_logger = logging.getLogger(__name__)


def is_space_low(engine: StorageEngine) -> bool:
    files = engine.files
    return files.get_free_bytes() < max(
        2 * engine.reserved_bytes, LOW_SPACE_FRACTION * files.get_used_bytes()
    )


class GcSchedule:
    """Every store node runs one. They share the time of the last start through the coordinator."""

    def __init__(self, store: StoreService, coordinator: Coordinator) -> None:
        self._store = store
        self._engine = store.storage.engine
        self._coordinator = coordinator

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL)
            free_bytes = self._engine.files.get_free_bytes()
            try:
                if free_bytes < 2 * self._engine.reserved_bytes:
                    await self._collect_if_due(LOW_SPACE_CYCLE_INTERVAL, GcRequest(FULL_DISK_KEEP_UNUSED))
                elif is_space_low(self._engine):
                    await self._collect_if_due(LOW_SPACE_CYCLE_INTERVAL, GcRequest())
                elif self._store.is_primary(COLLECTOR_NAME):
                    await self._resume_routine_cycle()
                    await self._collect_if_due(CYCLE_INTERVAL, GcRequest(mode=GcMode.ROUTINE))
            except RecellError as error:
                _logger.warning("Scheduled GC failed: %s", error)

    async def _resume_routine_cycle(self) -> None:
        """The node that waited for it may have failed."""
        progress = await ProgressRecord(self._coordinator, Purpose.GC).load_progress()
        if progress is None or progress.is_finished or progress.has_failed:
            return
        if progress.request and progress.request.mode is GcMode.ROUTINE:
            await self._run_cycle(
                msgspec.structs.replace(progress.request, after_epoch=progress.first_epoch - 1)
            )

    async def _collect_if_due(self, interval: float, request: GcRequest) -> None:
        snapshot = await self._coordinator.read(_LAST_START_KEY)
        last_start, now = snapshot.get_value(_LAST_START_KEY), self._engine.get_time()
        if last_start is not None and abs(now - float(last_start)) < interval:
            return
        conditions = {_LAST_START_KEY: snapshot.get_revision(_LAST_START_KEY)}
        if await self._coordinator.transact(conditions, {_LAST_START_KEY: str(now).encode()}) is None:
            return
        # In a new cluster with enough space, the first interval starts now.
        if last_start is not None or interval < CYCLE_INTERVAL:
            await self._run_cycle(request)

    async def _run_cycle(self, request: GcRequest) -> None:
        _logger.info("Scheduled GC: %s", await call_collector(self._store.client, COLLECT, request))
