"""Saves the core-seconds that a store node's task queue has charged to each user."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Mapping

import msgspec

from recell.cluster.coordinator import Coordinator
from recell.cluster.limits import CORE_TIME_PREFIX, decode_amounts
from recell.formats.errors import ClusterUnavailableError

# A crash loses the charges of this many seconds.
SAVE_INTERVAL = 10.0


class CoreTimeRecorder:
    """Only this node writes its key, and it writes totals, so a repeated write adds nothing."""

    def __init__(
        self, coordinator: Coordinator, node_id: str, get_core_seconds: Callable[[], Mapping[str, float]]
    ) -> None:
        self._coordinator = coordinator
        self._key = f"{CORE_TIME_PREFIX}{node_id}/"
        self._get_core_seconds = get_core_seconds
        self._initial_totals: dict[str, float] | None = None
        self._saved_seconds: dict[str, float] = {}
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAVE_INTERVAL)
            await self.drain()

    async def drain(self) -> None:
        with contextlib.suppress(ClusterUnavailableError):
            async with self._lock:
                if (seconds := dict(self._get_core_seconds())) != self._saved_seconds:
                    await self._save_totals(seconds)

    async def _save_totals(self, seconds: dict[str, float]) -> None:
        if self._initial_totals is None:
            self._initial_totals = decode_amounts(
                (await self._coordinator.read(self._key)).get_value(self._key)
            )
        totals = Counter(self._initial_totals)
        totals.update(seconds)
        await self._coordinator.transact({}, {self._key: msgspec.msgpack.encode(totals)})
        self._saved_seconds = seconds
