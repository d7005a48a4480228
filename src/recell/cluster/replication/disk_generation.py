"""A durable counter that reveals a data directory restored from an older copy."""

import asyncio
import contextlib

from recell.cluster.replication.controller import HEARTBEAT_INTERVAL
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import StorageFullError
from recell.storage.node_storage import AsyncStorage

# A node reports itself down while one fsync has lasted this long.
DISK_STALL_TIMEOUT = 20.0

_METADATA_NAME = "generation"
_COUNTER_BITS = 28


class DiskGeneration:
    """Rises shortly after every write. The controller remembers the highest value that each node reported.

    The upper bits are the placement version, so the value also rises past that of a disk that was replaced.
    """

    def __init__(self, tracker: PlacementTracker, storage: AsyncStorage) -> None:
        self.durable_value = int(storage.engine.get_metadata(_METADATA_NAME) or 0)
        self._tracker = tracker
        self._storage = storage
        self._sync_start_time = float("inf")

    @property
    def is_disk_stalled(self) -> bool:
        return asyncio.get_running_loop().time() - self._sync_start_time > DISK_STALL_TIMEOUT

    async def run(self) -> None:
        engine = self._storage.engine
        write_position = -1
        while True:
            await self._tracker.changed.wait(HEARTBEAT_INTERVAL)
            if not self._tracker.is_member or engine.write_position == write_position:
                continue
            value = max(self.durable_value + 1, self._tracker.placement.version << _COUNTER_BITS)
            engine.set_metadata(_METADATA_NAME, b"%d" % value)
            write_position = engine.write_position
            self._sync_start_time = asyncio.get_running_loop().time()
            with contextlib.suppress(StorageFullError):
                await self._storage.sync()
                self.durable_value = value
            self._sync_start_time = float("inf")
