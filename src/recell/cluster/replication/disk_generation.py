"""A durable counter that reveals a data directory restored from an older copy."""

import asyncio
import contextlib

import msgspec

from recell.cluster.concurrency import run_concurrently
from recell.cluster.placement import NodeId
from recell.cluster.replication.admission import GENERATION_COUNTER_BITS, WITNESS_COUNT, list_witnesses
from recell.cluster.replication.controller import HEARTBEAT_INTERVAL
from recell.cluster.replication.disk_marks import GENERATION_METADATA_NAME, DiskMarks
from recell.cluster.replication.messages import ANNOUNCE_GENERATION, PEER_ROLES, FinalMark
from recell.cluster.replication.peers import Peers
from recell.cluster.replication.tracker import PlacementTracker
from recell.formats.errors import RecellError, StorageFullError
from recell.rpc.handlers import HandlerTable
from recell.storage.node_storage import AsyncStorage

# A node reports itself down while one fsync has lasted this long, and afterwards until one takes half of it.
DISK_STALL_TIMEOUT = 20.0

_WITNESSED_METADATA_NAME = "witnessed_generations"
_ANNOUNCEMENT_INTERVAL = 0.5


class DiskGeneration:
    """Rises shortly after every write. The controller remembers the highest value that each node reported.

    The upper bits are the placement version, so the value also rises past that of a disk that was replaced.
    A few other nodes keep the value too, because writes continue while the coordinator is down.
    """

    def __init__(
        self, tracker: PlacementTracker, storage: AsyncStorage, peers: Peers, marks: DiskMarks
    ) -> None:
        self.marks = marks
        encoded = storage.engine.get_metadata(_WITNESSED_METADATA_NAME)
        self.witnessed_values = msgspec.msgpack.decode(encoded, type=dict[NodeId, int]) if encoded else {}
        self.is_disk_salvaged = not self.durable_value and bool(storage.engine.scan_digests(limit=1))
        """Whether the disk had blobs but no metadata when the node started."""
        self.is_disk_full = False
        """Whether the last fsync failed for lack of space."""
        self.should_probe_disk = False
        """Whether the controller needs the latency of this disk, which only writes reveal."""
        self._is_disk_slow = False
        self._peers = peers
        self._write_position = -1
        self._tracker = tracker
        self._storage = storage
        self._sync_start_time = float("inf")

    @property
    def durable_value(self) -> int:
        return self.marks.durable_generation

    @property
    def is_disk_stalled(self) -> bool:
        return self._is_disk_slow or self._get_sync_duration() > DISK_STALL_TIMEOUT

    def register(self, server: HandlerTable) -> None:
        server.register(ANNOUNCE_GENERATION, lambda request, _: self._witness_value(*request), PEER_ROLES)

    async def run(self) -> None:
        await run_concurrently([self._advance_value(), *map(self._announce_value, range(WITNESS_COUNT))])

    def _get_sync_duration(self) -> float:
        return asyncio.get_running_loop().time() - self._sync_start_time

    def _witness_value(self, node_id: NodeId, value: int, final_marks: list[FinalMark]) -> None:
        self.marks.record_final_marks(final_marks)
        if value > self.witnessed_values.get(node_id, 0):
            engine = self._storage.engine
            is_idle = engine.write_position == self._write_position
            self.witnessed_values = {**self.witnessed_values, node_id: value}
            engine.set_metadata(_WITNESSED_METADATA_NAME, msgspec.msgpack.encode(self.witnessed_values))
            if is_idle:  # Otherwise idle nodes would raise each other's values forever.
                self._write_position = engine.write_position

    async def _announce_value(self, witness_index: int) -> None:
        delivered = None
        while True:
            await self._tracker.changed.wait(_ANNOUNCEMENT_INTERVAL)
            final_marks = self.marks.own_final_marks
            placement, node_id, value = self._tracker.placement, self._tracker.node_id, self.durable_value
            for witness in list_witnesses(placement, node_id)[witness_index : witness_index + 1]:
                announcement = (placement.members[witness].boot_id, value, final_marks)
                if self._tracker.is_member and announcement != delivered:
                    with contextlib.suppress(RecellError):
                        await self._peers.call(witness, ANNOUNCE_GENERATION, (node_id, value, final_marks))
                        delivered = announcement

    async def _advance_value(self) -> None:
        engine = self._storage.engine
        while True:
            await self._tracker.changed.wait(HEARTBEAT_INTERVAL)
            is_faulty = self._is_disk_slow or self.is_disk_full or self._tracker.probation is not None
            is_idle = engine.write_position == self._write_position and not (
                is_faulty or self.should_probe_disk
            )
            if not self._tracker.is_member or is_idle:
                continue
            value = max(self.durable_value + 1, self._tracker.placement.version << GENERATION_COUNTER_BITS)
            engine.set_metadata(GENERATION_METADATA_NAME, b"%d" % value)
            self._write_position = engine.write_position
            self._sync_start_time = asyncio.get_running_loop().time()
            try:
                await self._storage.sync()
                self.marks.durable_generation, self.is_disk_full = value, False
            except StorageFullError:
                self.is_disk_full = True
            self._is_disk_slow = self.is_disk_stalled and self._get_sync_duration() > DISK_STALL_TIMEOUT / 2
            self._sync_start_time = float("inf")
