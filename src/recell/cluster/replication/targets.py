"""Chooses replica sets: balanced, on distinct machines, in few copysets, and moving little data."""

import collections
import itertools
from collections.abc import Iterable, Mapping, Sequence

from recell.cluster.placement import Member, NodeId

# The backups of one primary's partitions are spread over this many ring successors. More partners share
# the load after a failure more evenly, but make more pairs of simultaneous disk losses fatal.
PARTNER_COUNT = 2


class Ring:
    """A cyclic order of the machines. Nodes with the same rank on their machines are partners."""

    def __init__(self, members: Mapping[NodeId, Member]) -> None:
        nodes_by_machine = collections.defaultdict(list)
        for node_id in sorted(members):
            nodes_by_machine[members[node_id].machine].append(node_id)
        self.machines = list(nodes_by_machine.values())
        """The nodes of each machine."""
        self.nodes = [node_id for nodes in self.machines for node_id in nodes]
        self._positions = {
            node_id: (index, rank)
            for index, nodes in enumerate(self.machines)
            for rank, node_id in enumerate(nodes)
        }

    def list_partners(self, node_id: NodeId, variant: int) -> list[NodeId]:
        """Return one node of each other machine, in order of preference. `variant` selects the first one."""
        index, rank = self._positions[node_id]
        round_number, shift = divmod(variant, PARTNER_COUNT)
        successors = self.machines[index + 1 :] + self.machines[:index]
        # The offset spreads a node's partitions over a machine that has more nodes than its own.
        rank += round_number * len(self.machines[index])
        return [nodes[rank % len(nodes)] for nodes in successors[shift:] + successors[:shift]]


def select_distinct_machines(
    candidates: Iterable[NodeId], members: Mapping[NodeId, Member], count: int
) -> tuple[NodeId, ...]:
    """Return the first `count` candidates in `members` on distinct machines, or () if there are fewer."""
    selected: dict[str, NodeId] = {}
    for node_id in candidates:
        if node_id in members:
            selected.setdefault(members[node_id].machine, node_id)
            if len(selected) == count:
                return tuple(selected.values())
    return ()


def assign_targets(
    previous: Sequence[tuple[NodeId, ...]], members: Mapping[NodeId, Member], replica_count: int
) -> list[tuple[NodeId, ...]]:
    """Return a replica set from `members` for each partition, keeping `previous` primaries if possible.

    Every machine gets an equal share, whatever its number of nodes, because they divide its disk.
    """
    if not members:
        return [()] * len(previous)
    ring = Ring(members)
    variants = {node_id: itertools.count() for node_id in members}
    primaries = [target[0] if target else "" for target in previous]
    machines = _balance_owners(
        [members[node_id].machine if node_id in members else "" for node_id in primaries],
        [members[nodes[0]].machine for nodes in ring.machines],
    )
    for nodes in ring.machines:
        indexes = [index for index, machine in enumerate(machines) if machine == members[nodes[0]].machine]
        owners = _balance_owners([primaries[index] for index in indexes], nodes)
        for index, node_id in zip(indexes, owners, strict=True):
            primaries[index] = node_id
    return [
        select_distinct_machines(
            [node, *ring.list_partners(node, next(variants[node]))], members, replica_count
        )
        for node in primaries
    ]


def _balance_owners(previous: list[str], owners: list[str]) -> list[str]:
    """Return `previous` with the fewest changes that give each of `owners` an equal share."""
    counts = collections.Counter(previous)
    quota, remainder = divmod(len(previous), len(owners))
    ranking = sorted(owners, key=lambda owner: -counts[owner])
    capacity = collections.Counter({owner: quota + (rank < remainder) for rank, owner in enumerate(ranking)})
    kept: list[str | None] = []
    for owner in previous:
        kept.append(owner if capacity[owner] > 0 else None)
        capacity[owner] -= 1
    receivers = capacity.elements()
    return [owner or next(receivers) for owner in kept]
