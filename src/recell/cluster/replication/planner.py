"""Computes the next placement map from the state of the members. It performs no I/O."""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from recell.cluster.placement import BLOBS_ONLY, Member, NodeId, Partition, Placement, Probation
from recell.cluster.replication.targets import Ring, assign_targets, select_distinct_machines
from recell.cluster.store_messages import MemberAction
from recell.formats.errors import ClusterUnavailableError, InvalidInputError

# Skipped after a restore, so that a newer map on a node that was absent can never supersede the result.
RESTORE_VERSION_GAP = 1 << 20


def plan_placement(
    placement: Placement,
    members: Mapping[NodeId, Member],
    lost_disks: Collection[NodeId] = (),
    recovered_epochs: Mapping[int, int] | None = None,
    record_epochs: Mapping[int, int] | None = None,
    probations: Mapping[NodeId, Probation] | None = None,
) -> Placement:
    """Return the successor of `placement`, or `placement` itself if nothing changes.

    `lost_disks` are the nodes that returned without all that they had acknowledged. `recovered_epochs`
    gives, by partition index, the epoch in which the primary finished the backfill. `record_epochs` does the
    same for the backfill of records alone. `probations` replace those of `placement`.
    """
    probations = {
        node_id: probation
        for node_id, probation in (placement.probations if probations is None else probations).items()
        if node_id in members
    }
    partitions = list(placement.partitions)
    for index, epoch in (recovered_epochs or {}).items():
        if partitions[index].epoch == epoch:
            partitions[index] = _finish_recovery(partitions[index])
    for index, epoch in (record_epochs or {}).items():
        if partitions[index].epoch == epoch and not partitions[index].has_all_records:
            partitions[index] = _finish_record_recovery(partitions[index])
    version = placement.version + (RESTORE_VERSION_GAP if placement.is_restored else 1)
    if members != placement.members or placement.is_restored:
        planner = _EpochPlanner(placement, members, lost_disks, version)
        assignable = {node_id: member for node_id, member in members.items() if not member.is_draining}
        targets = assign_targets(
            [partition.target for partition in partitions], assignable, placement.replica_count
        )
        partitions = [
            planner.plan_partition(replace(partition, target=targets[index]), index)
            for index, partition in enumerate(partitions)
        ]
    elif (partitions, probations) == (placement.partitions, placement.probations):
        return placement
    down_versions = {
        node_id: placement.down_versions.get(node_id, version)
        for node_id, member in members.items()
        if not member.is_up
    }
    removed_ids = placement.members.keys() - members.keys()
    may_lose_data = bool(lost_disks or placement.is_restored) or any(
        not removed_ids.isdisjoint(partition.holders) for partition in placement.partitions
    )
    return Placement(
        version,
        placement.replica_count,
        dict(members),
        partitions,
        down_versions=down_versions,
        probations=probations,
        loss_version=version if may_lose_data else placement.loss_version,
    )


def plan_member_change(placement: Placement, node_id: NodeId, action: MemberAction) -> Placement:
    """Return the placement after an administrator's `action`. Raises InvalidInputError if it is refused."""
    if placement.is_restored:
        if action != "remove":
            raise ClusterUnavailableError("the placement map is being restored")
        return replace(placement, is_node_awaited={**placement.is_node_awaited, node_id: False})
    members = dict(placement.members)
    member = members.get(node_id)
    if member is None:
        if action == "remove":
            return placement
        raise InvalidInputError(f"There is no store node {node_id!r}; the nodes are {', '.join(members)}")
    if action == "remove":
        is_drained = member.is_draining and not any(
            node_id in partition.holders for partition in placement.partitions
        )
        if member.is_up and not is_drained:
            raise InvalidInputError(f"Store node {node_id} is up; drain it before removing it")
        del members[node_id]
    else:
        members[node_id] = replace(member, is_draining=action == "drain")
    machines = {member.machine for member in members.values() if not member.is_draining}
    if action == "drain" and len(machines) < placement.replica_count:
        raise InvalidInputError(
            f"Draining {node_id} would leave {len(machines)} machines for "
            f"replicas={placement.replica_count}; add a store node first"
        )
    return plan_placement(placement, members)


class _EpochPlanner:
    def __init__(
        self,
        previous: Placement,
        members: Mapping[NodeId, Member],
        lost_disks: Collection[NodeId],
        epoch: int,
    ) -> None:
        self._epoch = epoch
        self._is_restored = previous.is_restored
        self._replica_count = previous.replica_count
        self._members = members
        self._lost_disks = lost_disks
        self._live = {node_id: member for node_id, member in members.items() if member.is_up}
        self._ring = Ring(self._live)
        self._uninterrupted = {
            node_id
            for node_id, member in previous.members.items()
            if node_id in self._live
            and member.boot_id == members[node_id].boot_id
            and not previous.is_restored
        }

    def plan_partition(self, partition: Partition, index: int) -> Partition:
        if self._has_lost_base(partition):
            partition = replace(partition, base=())
        history = tuple(filter(None, map(self._remove_lost_disks, partition.history)))
        # A new epoch must read one node of every earlier replica set. That also fences those sets.
        is_covered = all(any(node in self._live for node in nodes) for nodes in history)
        replicas = self._choose_replicas(partition, index) if is_covered else ()
        if (replicas, history) == (partition.replicas, partition.history) and self._uninterrupted.issuperset(
            replicas + partition.sources
        ):
            return partition
        holders = {node: partition.holders[node] for nodes in history for node in nodes}
        holders |= {node: self._epoch for node in replicas if holders.get(node, BLOBS_ONLY) == BLOBS_ONLY}
        previous_epochs = {} if self._is_restored else partition.replica_epochs
        successor = Partition(
            self._epoch,
            (),
            (),
            partition.target,
            history,
            holders,
            base=partition.base,
            base_epoch=partition.base_epoch,
            replica_epochs={node: previous_epochs.get(node, self._epoch) for node in replicas}
            or previous_epochs,
        )
        if not replicas:
            return successor
        sources = tuple(node for node in holders if node in self._live and node not in replicas)
        is_clean = not history or len(self._members) == 1
        history = tuple(dict.fromkeys([*history, tuple(sorted(replicas))]))
        successor = replace(successor, replicas=replicas, sources=sources, history=history)
        return _finish_recovery(successor) if is_clean else successor

    def _has_lost_base(self, partition: Partition) -> bool:
        return self._is_restored or any(
            node in self._lost_disks or node not in self._members for node in partition.base
        )

    def _remove_lost_disks(self, nodes: tuple[NodeId, ...]) -> tuple[NodeId, ...]:
        """A set that lost every disk continues with what remains. See `admission.can_replace_disk`."""
        nodes = tuple(node for node in nodes if node in self._members)
        return tuple(node for node in nodes if node not in self._lost_disks) or nodes

    def _choose_replicas(self, partition: Partition, index: int) -> tuple[NodeId, ...]:
        preferred = (*partition.target, *partition.replicas, *partition.holders)
        candidates = [node for node in preferred if node in self._live] or self._ring.nodes[:1]
        if candidates:
            candidates += self._ring.list_partners(candidates[0], index)
        candidates.sort(key=lambda node: self._live[node].is_draining)
        return select_distinct_machines(candidates, self._live, self._replica_count)


def _finish_record_recovery(partition: Partition) -> Partition:
    holders = {
        node: epoch if node in partition.replicas else BLOBS_ONLY for node, epoch in partition.holders.items()
    }
    return replace(partition, holders=holders, are_records_recovered=True)


def _finish_recovery(partition: Partition) -> Partition:
    return replace(
        partition,
        sources=(),
        history=(tuple(sorted(partition.replicas)),),
        holders={node: partition.holders[node] for node in partition.replicas},
        is_clean=True,
        base=partition.replicas if partition.backups else (),  # A single copy keeps no log.
        base_epoch=partition.epoch,
    )
