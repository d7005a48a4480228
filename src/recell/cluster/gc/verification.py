"""The phases of fsck that read every stored byte and compare the replicas."""

from recell.cluster.gc import marks
from recell.cluster.gc.guard import NO_SESSION_EPOCH
from recell.cluster.gc.messages import READ_REPLICA
from recell.cluster.gc.traversal import Traversal
from recell.cluster.placement import NodeId, ObjectName
from recell.formats.digest import DIGEST_SIZE
from recell.storage.engine import StorageEngine
from recell.storage.scans import BATCH_SIZE, iterate_locations, iterate_records
from recell.storage.scrub import find_corrupt_blobs


def read_replica(engine: StorageEngine, names: list[ObjectName]) -> list[bytes | None]:
    """Return the record of each key, b"" for each stored blob, and None for what is absent."""
    keys = [name for name in names if len(name) != DIGEST_SIZE]
    states = dict(zip(keys, engine.get_records(keys), strict=True))
    states |= dict.fromkeys(engine.find_missing([name for name in names if len(name) == DIGEST_SIZE]))
    return [states.get(name, b"") for name in names]


async def verify_storage(traversal: Traversal) -> None:
    """Verify this node's replicas. Mark every entry, and mark what another replica lacks as suspect."""
    store = traversal.store
    for index, partition in enumerate(traversal.placement.partitions):
        if store.node_id not in partition.replicas:
            continue
        prefixes = traversal.placement.get_prefixes(index)
        async for records in iterate_records(store.storage, prefixes):
            keys = [key for key, _ in records]
            traversal.counts["verified_entries"] += len(keys)
            if partition.primary == store.node_id:
                traversal.marks.add([marks.ENTRY + key for key in keys])
            await _mark_suspects(traversal, keys)
        async for locations in iterate_locations(store.storage, prefixes):
            traversal.counts["verified_blobs"] += len(locations)
            traversal.counts["verified_bytes"] += sum(location.size for location in locations.values())
            for digest in await find_corrupt_blobs(store.storage, locations):
                traversal.report_problem("corrupt copy", digest)
                await store.repair_blobs([digest])
            await _mark_suspects(traversal, list(locations))


async def compare_replicas(traversal: Traversal) -> None:
    """Report and repair the referenced suspects whose replicas differ with no write in flight."""
    store, after = traversal.store, b""
    while suspects := traversal.marks.scan_names(marks.SUSPECT, after, BATCH_SIZE):
        after = suspects[-1]
        reachable = traversal.marks.select_marked(suspects, marks.BLOB, marks.OPTIONAL_BLOB)
        names = [name for name in suspects if len(name) != DIGEST_SIZE or name in reachable]
        states = read_replica(store.storage.engine, names)
        await store.delete([], [])
        differences = await _find_differences(traversal, names)
        for name, before, current in zip(
            names, states, read_replica(store.storage.engine, names), strict=True
        ):
            if name in differences and before == current:
                traversal.report_problem(
                    "replicas differ", name, "" if current is None else differences[name]
                )
                if len(name) == DIGEST_SIZE:
                    await store.repair_blobs([name])
                elif current is None:
                    await store.lookup([name], NO_SESSION_EPOCH)  # A miss is checked against the backups.
                else:
                    await store.touch_records([name])


async def _mark_suspects(traversal: Traversal, names: list[ObjectName]) -> None:
    await traversal.send_marks([marks.SUSPECT + name for name in await _find_differences(traversal, names)])


async def _find_differences(traversal: Traversal, names: list[ObjectName]) -> dict[ObjectName, NodeId]:
    """Return the `names` whose state differs on another replica, each with such a replica."""
    store, placement = traversal.store, traversal.placement
    names_by_node: dict[NodeId, list[ObjectName]] = {}
    for name, index in zip(names, placement.get_indexes(names), strict=True):
        partition = placement.partitions[index]
        for node_id in partition.replicas if partition.is_clean or len(name) != DIGEST_SIZE else ():
            if node_id != store.node_id:
                names_by_node.setdefault(node_id, []).append(name)
    differences: dict[ObjectName, NodeId] = {}
    for node_id, batch in names_by_node.items():
        remote_states = await store.client.connections.call(
            placement.members[node_id].address, READ_REPLICA, batch
        )
        states = zip(batch, read_replica(store.storage.engine, batch), remote_states, strict=True)
        differences |= {name: node_id for name, local, remote in states if local != remote}
    return differences
