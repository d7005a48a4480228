"""A store node's copy of the placement map and GC state."""

import asyncio
import logging
from collections.abc import Callable, Collection

import msgspec
from msgspec.structs import replace

from recell.cluster.concurrency import Notifier, run_concurrently
from recell.cluster.coordinator import Coordinator
from recell.cluster.gc.guard import GC_STATE_KEY, GcGuard, decode_gc_state
from recell.cluster.placement import Member, NodeId, Placement, Probation, decode_placement, encode_placement
from recell.cluster.replication.holdings import Holdings
from recell.cluster.store_messages import NotPrimaryError
from recell.formats.errors import ClusterUnavailableError
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import AsyncStorage

PLACEMENT_KEY = "replication/placement"

_METADATA_NAME = "placement"
_RETRY_DELAY = 0.1

_logger = logging.getLogger(__name__)


def has_saved_placement(engine: StorageEngine) -> bool:
    return engine.get_metadata(_METADATA_NAME) is not None


class PlacementTracker:
    """Adopting a placement fences every earlier epoch on this node.

    The fence needs no fsync: a restarted process has a new boot id, which no earlier placement lists.
    """

    def __init__(
        self,
        node_id: NodeId,
        member: Member,
        initial: Placement,
        coordinator: Coordinator,
        storage: AsyncStorage,
    ) -> None:
        self.node_id = node_id
        self.member = member
        saved = storage.engine.get_metadata(_METADATA_NAME)
        self.placement = decode_placement(saved) if saved else initial
        self.guard = GcGuard()
        self.is_member = False
        """Whether `placement` lists this boot of the node."""
        self.has_joined = False
        """Whether any placement has listed it."""
        self.primary_indexes: frozenset[int] = frozenset()
        self.complete_indexes: frozenset[int] = frozenset()
        """The partitions of which this process has been a replica ever since it saw them clean."""
        self.changed = Notifier()
        self.callbacks: list[Callable[[], object]] = []
        """Called in the synchronous step that adopts a placement."""
        self._initial = initial
        self._coordinator = coordinator
        self._engine = storage.engine
        self._holdings = Holdings(storage, node_id, self.placement)
        self._revision = self._gc_revision = -1
        self._refresh_lock = asyncio.Lock()
        self._refresh_requested = asyncio.Event()
        self._started_refresh = self._finished_refresh = 0
        self._refresh_error = ""

    @property
    def is_outdated(self) -> bool:
        """Whether the last refresh failed. `run` repeats it until it succeeds."""
        return bool(self._refresh_error)

    @property
    def is_up(self) -> bool:
        return self.is_member and self.placement.members[self.node_id].is_up

    @property
    def probation(self) -> Probation | None:
        return self.placement.probations.get(self.node_id) if self.is_member else None

    @property
    def is_evicted(self) -> bool:
        return self.probation is not None and not self.is_up

    @property
    def can_serve(self) -> bool:
        """A returning node erases its stale records first, or its partitions would wait for that."""
        return not self.is_outdated and (self.is_up or not self._holdings.has_stale_records)

    async def run(self) -> None:
        await run_concurrently([self._refresh_on_request(), self._holdings.run()])

    async def refresh(self, is_current: Callable[[], bool] = lambda: False) -> None:
        """Adopt a coordinator snapshot taken after this call, unless `is_current()` becomes true first."""
        earlier_refresh = self._started_refresh
        async with self._refresh_lock:
            if is_current():
                return
            if self._finished_refresh <= earlier_refresh:
                self._started_refresh += 1
                try:
                    await self._adopt_snapshot()
                    self._refresh_error = ""
                except ClusterUnavailableError as error:
                    self._refresh_error = f"{self.node_id} cannot read the placement map: {error}"
                    self.request_refresh()
                self._finished_refresh = self._started_refresh
            if self._refresh_error:
                raise ClusterUnavailableError(self._refresh_error)

    def request_refresh(self) -> None:
        self._refresh_requested.set()

    async def require_version(self, version: int) -> None:
        """Return once `placement.version` is at least `version`, without yielding if it already is."""
        if version > self.placement.version:
            await self.refresh(lambda: version <= self.placement.version)
            if version > self.placement.version:
                raise ClusterUnavailableError(f"The coordinator has no placement version {version}")

    async def publish_placement(self, successor: Placement) -> bool:
        """Replace `placement` in the coordinator and refresh. Return False if the snapshot was outdated.

        This begins a GC epoch, so that the stamps that `successor` loses are older than any later session.
        """
        gc_state = replace(self.guard.state, epoch=self.guard.state.epoch + 1, is_placement_epoch=True)
        snapshot = await self._coordinator.transact(
            {PLACEMENT_KEY: self._revision, GC_STATE_KEY: self._gc_revision},
            {PLACEMENT_KEY: encode_placement(successor), GC_STATE_KEY: msgspec.msgpack.encode(gc_state)},
        )
        await self.refresh()
        return snapshot is not None

    def check_primary(self, indexes: Collection[int], version: int) -> None:
        """Raise NotPrimaryError unless this node has led these partitions in one epoch since `version`."""
        placement = self.placement
        if not self.primary_indexes.issuperset(indexes) or (
            version != placement.version
            and any(placement.partitions[index].epoch > version for index in indexes)
        ):
            raise NotPrimaryError(f"{self.node_id} is not the primary under placement {placement.version}")

    def check_holder(self, indexes: Collection[int], version: int) -> None:
        """Raise NotPrimaryError unless this node has held these partitions in one epoch since `version`."""
        partitions = [self.placement.partitions[index] for index in indexes]
        if not self.is_member or any(
            partition.epoch > version or self.node_id not in partition.holders for partition in partitions
        ):
            raise NotPrimaryError(f"placement {version} is outdated at {self.node_id}")

    async def _adopt_snapshot(self) -> None:
        while True:
            snapshot = await self._coordinator.read(PLACEMENT_KEY, GC_STATE_KEY)
            encoded, revision = snapshot.get_value(PLACEMENT_KEY), snapshot.get_revision(PLACEMENT_KEY)
            placement = decode_placement(encoded) if encoded else self._initial
            if placement.version >= self.placement.version:
                break
            _logger.warning("restoring placement %d, which the coordinator has lost", self.placement.version)
            restored = encode_placement(
                replace(self.placement, is_restored=True, is_node_awaited=placement.is_node_awaited)
            )
            await self._coordinator.transact({PLACEMENT_KEY: revision}, {PLACEMENT_KEY: restored})
        previous, previous_indexes = self.placement, self.primary_indexes
        listed_member = placement.members.get(self.node_id)
        is_member = listed_member is not None and listed_member.boot_id == self.member.boot_id
        await self._holdings.adopt_placement(placement, is_member)
        self.placement, self._revision, self.is_member = placement, revision, is_member
        self.has_joined |= is_member
        assigned_indexes = placement.select_primary_indexes(self.node_id) if is_member else []
        # A commit counts the receipts of nodes, so only this check makes them copies on separate machines.
        self.primary_indexes = frozenset(filter(placement.has_distinct_machines, assigned_indexes))
        if refused_indexes := sorted(set(assigned_indexes) - self.primary_indexes):
            _logger.error("not serving partitions %s, which are on too few machines", refused_indexes)
        self.complete_indexes = frozenset(
            index
            for index, partition in enumerate(placement.partitions if is_member else ())
            if (partition.is_clean or index in self.complete_indexes)
            and all(self.node_id in nodes for nodes in partition.history)
        )
        # Unless a version lies in between, a primary whose backups have changed still has all stamps.
        retained_indexes = previous_indexes if placement.version == previous.version + 1 else frozenset()
        promoted = [
            index
            for index in sorted(self.primary_indexes - retained_indexes)
            if placement.partitions[index].epoch > previous.version or index not in previous_indexes
        ]
        self.guard.observe(decode_gc_state(snapshot.get_value(GC_STATE_KEY)), promoted=promoted)
        if is_member:
            self.guard.update_coverages(placement, self.node_id)
        self._gc_revision = snapshot.get_revision(GC_STATE_KEY)
        if placement.version > previous.version:
            self._engine.set_metadata(_METADATA_NAME, encoded)
            self.changed.notify_all()
            for callback in self.callbacks:
                callback()

    async def _refresh_on_request(self) -> None:
        while True:
            await self._refresh_requested.wait()
            self._refresh_requested.clear()
            try:
                await self.refresh()
            except ClusterUnavailableError:
                await asyncio.sleep(_RETRY_DELAY)
