"""Last-use times, which decide only how long unreferenced data is retained."""

import asyncio
import collections
import contextlib
import math
from collections.abc import Collection

from recell.cluster.placement import ObjectName
from recell.cluster.store_service import StoreService
from recell.formats.digest import DIGEST_SIZE
from recell.formats.errors import ClusterError
from recell.storage.scans import BATCH_SIZE

SAMPLE_INTERVAL = 1.0
# A use stays in memory for this long, so that a burst of lookups is not followed by a burst of writes.
PERSIST_DELAY = 300.0
# A use this soon after the stored time is not persisted, so that a new object is not written twice.
TIME_RESOLUTION = 60.0
MAX_PENDING_NAMES = 1_000_000
DRAIN_TIMEOUT = 2.0


class UseTimes:
    """Combines the stored times with the recent uses that the guard has recorded."""

    def __init__(self, store: StoreService) -> None:
        self._store = store
        self._engine = store.storage.engine
        self._samples: collections.deque[tuple[float, set[ObjectName]]] = collections.deque()
        self._persist_lock = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL)
            await self._persist_samples(PERSIST_DELAY)

    async def drain(self) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._persist_samples(0.0), DRAIN_TIMEOUT)

    def select_unused(self, names: Collection[ObjectName], duration: float) -> set[ObjectName]:
        """Return the `names` that were not used in the last `duration` seconds."""
        if not duration:
            return set(names)
        self._take_sample()
        cutoff = self._engine.get_time() - duration
        use_times = self._engine.get_use_times(list(names))
        unused = {name for name, use_time in use_times.items() if use_time + 1 <= cutoff}
        for sample_time, used in self._samples:
            if sample_time > cutoff:
                unused -= unused & used
        return unused

    def _take_sample(self) -> None:
        if names := self._store.guard.take_recently_used():
            now = self._engine.get_time()
            if self._samples and self._samples[-1][0] >= now and not self._persist_lock.locked():
                self._samples[-1][1].update(names)
            else:
                self._samples.append((math.ceil(now), names))

    async def _persist_samples(self, min_age: float) -> None:
        self._take_sample()
        async with self._persist_lock:
            while self._samples and (
                self._samples[0][0] + min_age <= math.ceil(self._engine.get_time())
                or sum(len(names) for _, names in self._samples) > MAX_PENDING_NAMES
            ):
                with contextlib.suppress(ClusterError):
                    await self._persist_sample(*self._samples[0])
                self._samples.popleft()

    async def _persist_sample(self, sample_time: float, used: set[ObjectName]) -> None:
        names = list(used)
        for start in range(0, len(names), 4 * BATCH_SIZE):
            use_times = self._engine.get_use_times(names[start : start + 4 * BATCH_SIZE])
            outdated = sorted(name for name in use_times if use_times[name] + TIME_RESOLUTION < sample_time)
            if outdated:
                self._engine.touch_blobs([name for name in outdated if len(name) == DIGEST_SIZE])
                await self._store.touch_records([name for name in outdated if len(name) != DIGEST_SIZE])
            await self._store.storage.pacer.pause()
