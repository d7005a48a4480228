"""What each replica knows about its partners' disks, which reveals a copy that lacks a committed write."""

from collections.abc import Mapping

import msgspec

from recell.cluster.placement import NodeId
from recell.cluster.replication.messages import DiskMark, FinalMark
from recell.cluster.replication.tracker import PlacementTracker
from recell.cluster.store_messages import NotPrimaryError
from recell.storage.node_storage import AsyncStorage

GENERATION_METADATA_NAME = "generation"
_PARTNER_MARKS_METADATA_NAME = "partner_marks"


class DiskMarks:
    """A write commits only after each replica has fsynced the marks that the others had after their fsync.

    With one round of fsyncs, a copy from before the last write would equal a disk that lost power during it
    (journal/bugs/old-store-disk-counts-as-current.md).
    """

    def __init__(self, tracker: PlacementTracker, storage: AsyncStorage) -> None:
        engine = storage.engine
        self.durable_generation = int(engine.get_metadata(GENERATION_METADATA_NAME) or 0)
        self.partner_marks: dict[NodeId, DiskMark] = {}
        sources = (storage.durable_register.durable_value, engine.get_metadata(_PARTNER_MARKS_METADATA_NAME))
        for encoded in filter(None, sources):
            self._raise_marks(msgspec.msgpack.decode(encoded, type=dict[NodeId, DiskMark]))
        self.own_final_marks: list[FinalMark] = []
        """The marks of the partners that are down. The adopted map has fenced their further writes."""
        self._is_frozen = False
        self._sender_ids: set[NodeId] = set()
        self._relayed_marks: dict[tuple[NodeId, NodeId], FinalMark] = {}
        self._tracker = tracker
        self._engine = engine
        self._register = storage.durable_register
        tracker.callbacks.append(self._apply_placement)

    def get_own_mark(self) -> DiskMark:
        if self._is_frozen:
            raise NotPrimaryError(f"{self._tracker.node_id} is stopping")
        return self.durable_generation, self._engine.durable_commit_count

    def freeze_mark(self) -> DiskMark:
        """Return the last mark of this process. Every commit needs a mark from each of its replicas."""
        self._is_frozen = True
        return self.durable_generation, self._engine.durable_commit_count

    def list_outgoing_marks(self) -> dict[NodeId, DiskMark]:
        """Return the marks for a WriteBatch. Several backups learn each other's from their primary."""
        relayed_ids = sorted(self._sender_ids) if self._tracker.placement.replica_count > 2 else []
        marks = {node_id: self.partner_marks[node_id] for node_id in relayed_ids}
        return marks | {self._tracker.node_id: self.get_own_mark()}

    def record_marks(self, sender_id: NodeId, marks: Mapping[NodeId, DiskMark]) -> None:
        self._sender_ids.add(sender_id)
        self._raise_marks(marks)

    def log_marks(self) -> None:
        """Save the marks with the log's next fsync. Alone they would take a block, unlike in `save_marks`."""
        self._engine.set_metadata(_PARTNER_MARKS_METADATA_NAME, msgspec.msgpack.encode(self.partner_marks))

    async def save_marks(self) -> None:
        await self._register.write(msgspec.msgpack.encode(self.partner_marks))

    def list_final_marks(self) -> list[FinalMark]:
        return [*self.own_final_marks, *self._relayed_marks.values()]

    def record_final_marks(self, final_marks: list[FinalMark]) -> None:
        """Keep another node's `final_marks`, which must outlast that node."""
        self._relayed_marks.update(((item.node_id, item.partner_id), item) for item in final_marks)

    def _raise_marks(self, marks: Mapping[NodeId, DiskMark]) -> None:
        for node_id, mark in marks.items():
            self.partner_marks[node_id] = max(mark, self.partner_marks.get(node_id, mark))

    def _apply_placement(self) -> None:
        own_id, placement = self._tracker.node_id, self._tracker.placement
        # An old copy that waits to join writes too, and must not thereby reach the mark that it lacks.
        self._engine.is_counting_commits = self._tracker.is_member
        partitions = placement.partitions if self._tracker.is_member and placement.down_versions else []
        partner_ids = {node for item in partitions if own_id in item.holders for node in item.holders}
        self.own_final_marks = [
            FinalMark(node_id, own_id, version, self.partner_marks.get(node_id, (0, 0)))
            for node_id, version in placement.down_versions.items()
            if node_id in partner_ids - {own_id}
        ]
