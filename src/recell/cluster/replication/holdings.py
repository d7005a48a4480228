"""Erases the local data of partitions that this node has stopped holding."""

import asyncio
import functools
from collections.abc import Iterator

import msgspec

from recell.cluster.placement import NodeId, Placement
from recell.formats.digest import Digest
from recell.formats.errors import InvalidInputError
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import AsyncStorage

_OWNER_METADATA = "owner"
_JOIN_EPOCHS_METADATA = "join_epochs_by_partition"
_RELEASE_DELAY = 0.002


def claim_disk(engine: StorageEngine, cluster_id: str, node_id: NodeId) -> None:
    """Raise InvalidInputError if the disk belongs to another node, whose data this one would erase."""
    owner = f"node {node_id} of cluster {cluster_id}"
    recorded_owner = engine.get_metadata(_OWNER_METADATA)
    if recorded_owner is None:
        engine.set_metadata(_OWNER_METADATA, owner.encode())
    elif recorded_owner.decode() != owner:
        raise InvalidInputError(
            f"The data directory of {owner} belongs to {recorded_owner.decode()}; correct its data_dir"
        )


class Holdings:
    """Records from before an interruption may be uncommitted, or deleted by GC since, so they never merge.

    Blobs are immutable. A node keeps those of its target partitions, which saves copying them back.
    """

    def __init__(self, storage: AsyncStorage, node_id: NodeId, placement: Placement) -> None:
        self._storage = storage
        self._engine = engine = storage.engine
        self._node_id = node_id
        self._placement = placement
        encoded = engine.get_metadata(_JOIN_EPOCHS_METADATA)
        # For each partition with local records, its value in `Partition.holders` when they were written.
        self._join_epochs = msgspec.msgpack.decode(encoded, type=dict[int, int]) if encoded else {}
        self._indexes_with_blobs = set(range(len(placement.partitions)))
        self._placement_adopted = asyncio.Event()

    @property
    def has_stale_records(self) -> bool:
        return not all(map(self._is_held, self._join_epochs))

    async def adopt_placement(self, placement: Placement, is_member: bool) -> None:
        """Erase the stale records of partitions that `placement` assigns to this node again.

        The caller must adopt `placement` before it yields.
        """
        join_epochs = {
            index: partition.holders[self._node_id]
            for index, partition in enumerate(placement.partitions)
            if is_member and partition.holds_records(self._node_id)
        }
        rejoined = [
            index for index, epoch in join_epochs.items() if self._join_epochs.get(index, epoch) != epoch
        ]
        for index in rejoined:
            for _ in self._erase_record_pages(index):
                await asyncio.sleep(0)
        for index in rejoined:  # Writes under the old placement may have arrived at any yield.
            for _ in self._erase_record_pages(index):
                pass
        self._save_join_epochs(self._join_epochs | join_epochs)
        self._indexes_with_blobs.update(join_epochs)
        self._placement = placement
        self._placement_adopted.set()

    async def run(self) -> None:
        while True:
            await self._placement_adopted.wait()
            self._placement_adopted.clear()
            for index in sorted(self._join_epochs):
                await self._release_records(index)
            for index in sorted(self._indexes_with_blobs):
                await self._release_blobs(index)

    async def _release_records(self, index: int) -> None:
        pages, join_epoch = self._erase_record_pages(index), self._join_epochs[index]
        while not self._is_held(index) and self._join_epochs[index] == join_epoch:
            if not next(pages, 0):
                self._save_join_epochs(
                    {other: epoch for other, epoch in self._join_epochs.items() if other != index}
                )
                return
            await asyncio.sleep(_RELEASE_DELAY)

    async def _release_blobs(self, index: int) -> None:
        after = b""
        while digests := await self._storage.read_index(functools.partial(self._scan_released, index, after)):
            self._engine.delete_blobs(digests)
            after = digests[-1]
            await asyncio.sleep(_RELEASE_DELAY)
        if digests is not None:
            self._indexes_with_blobs.discard(index)

    def _scan_released(self, index: int, after: Digest) -> list[Digest] | None:
        """Return the partition's next digests, or None if this node must keep them."""
        partition = self._placement.partitions[index]
        if not partition.is_clean or self._is_held(index) or self._node_id in partition.target:
            return None
        return self._engine.scan_digests(self._placement.get_prefixes(index), after)

    def _is_held(self, index: int) -> bool:
        return self._placement.partitions[index].holds_records(self._node_id)

    def _erase_record_pages(self, index: int) -> Iterator[int]:
        """Erase one page of records in each step, and yield its size."""
        after = b""
        while rows := self._engine.scan_records(self._placement.get_prefixes(index), after):
            self._engine.delete_records(key for key, _ in rows)
            after = rows[-1][0]
            yield len(rows)

    def _save_join_epochs(self, join_epochs: dict[int, int]) -> None:
        if join_epochs != self._join_epochs:
            self._join_epochs = join_epochs
            self._engine.set_metadata(_JOIN_EPOCHS_METADATA, msgspec.msgpack.encode(join_epochs))
