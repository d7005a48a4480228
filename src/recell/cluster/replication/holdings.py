"""Erases the local data of partitions that this node has stopped holding."""

import asyncio

import msgspec

from recell.cluster.placement import NodeId, Placement
from recell.formats.errors import InvalidInputError
from recell.storage.engine import StorageEngine

_OWNER_METADATA = "owner"
_JOIN_EPOCHS_METADATA = "join_epochs"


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


async def erase_stale_records(engine: StorageEngine, node_id: NodeId, placement: Placement) -> None:
    """Erase the records of each partition that `node_id` holds again after an interruption.

    They may include writes that never committed, and entries that GC has deleted since. Blobs are immutable
    and stay. The caller must adopt `placement` before it yields.
    """
    join_epochs = [partition.holders.get(node_id, 0) for partition in placement.partitions]
    encoded = engine.get_metadata(_JOIN_EPOCHS_METADATA)
    previous = msgspec.msgpack.decode(encoded, type=list[int]) if encoded else [0] * len(join_epochs)
    if join_epochs == previous:
        return
    stale = [index for index, epoch in enumerate(join_epochs) if epoch not in (0, previous[index])]
    is_erased = False
    while (
        not is_erased
    ):  # A write under the old placement may arrive at any yield, so the last pass has none.
        is_erased = True
        for index in stale:
            while _erase_record_page(engine, placement.get_prefixes(index)):
                is_erased = False
                await asyncio.sleep(0)
    engine.set_metadata(_JOIN_EPOCHS_METADATA, msgspec.msgpack.encode(join_epochs))


def release_page(engine: StorageEngine, node_id: NodeId, placement: Placement, index: int) -> bool:
    """Erase some data of a partition if `node_id` does not need it. Return whether there was any."""
    partition = placement.partitions[index]
    if not partition.is_clean or node_id in partition.holders or node_id in partition.target:
        return False
    prefixes = placement.get_prefixes(index)
    digests = engine.scan_digests(prefixes)
    engine.delete_blobs(digests)
    return _erase_record_page(engine, prefixes) or bool(digests)


def _erase_record_page(engine: StorageEngine, prefixes: range) -> bool:
    keys = [key for key, _ in engine.scan_records(prefixes)]
    engine.delete_records(keys)
    return bool(keys)
