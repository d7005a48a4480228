"""Decides which restarted store nodes must wait before they join again. It performs no I/O."""

from collections.abc import Collection, Mapping

from recell.cluster.placement import NodeId, Placement
from recell.cluster.replication.messages import Heartbeat
from recell.cluster.replication.targets import Ring

WITNESS_COUNT = 4
# The bits of a disk generation above these are a placement version.
GENERATION_COUNTER_BITS = 28


def list_witnesses(placement: Placement, node_id: NodeId) -> list[NodeId]:
    """Return the members, on other machines if there are any, that keep the disk generation of `node_id`."""
    if node_id not in placement.members:
        return []
    ring = Ring(placement.members)
    others = ring.list_partners(node_id, 0) or [other for other in ring.nodes if other != node_id]
    return others[:WITNESS_COUNT]


def can_trust_disk(
    placement: Placement, node_id: NodeId, generation: int, verifier_ids: Collection[NodeId]
) -> bool:
    """Return whether no answer would depend on this node's disk alone, which may be an old copy.

    Each of its replica sets needs another member in `verifier_ids`, the nodes whose marks of this disk are
    known, unless the disk's `generation` shows a write after the set ended.
    """
    disk_version = generation >> GENERATION_COUNTER_BITS
    ended_ids = {other for other, version in placement.down_versions.items() if version <= disk_version}
    return all(
        partners & {*verifier_ids, *ended_ids} for partners in _list_partners(placement, node_id) if partners
    )


def can_replace_disk(
    placement: Placement,
    node_id: NodeId,
    heartbeats: Mapping[NodeId, Heartbeat],
    intact_ids: Collection[NodeId],
) -> bool:
    """Return whether giving up the former disk of `node_id`, which may only be unmounted, loses nothing.

    Each of its replica sets needs a member in `intact_ids`, unless every disk of the set was salvaged: no
    better copy can return then.
    """
    salvaged_ids = {other for other, heartbeat in heartbeats.items() if heartbeat.is_disk_salvaged}
    return all(
        not partners.isdisjoint(intact_ids) or salvaged_ids >= {node_id, *partners}
        for partners in _list_partners(placement, node_id)
    )


def _list_partners(placement: Placement, node_id: NodeId) -> list[set[NodeId]]:
    """Return the other members of each replica set that has `node_id`."""
    replica_sets = {nodes for partition in placement.partitions for nodes in partition.history}
    return [set(nodes) - {node_id} for nodes in replica_sets if node_id in nodes]
