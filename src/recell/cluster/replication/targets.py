"""Chooses replica sets: balanced, on distinct machines, in few copysets, and moving little data."""

import collections
import itertools
from collections.abc import Iterable, Mapping, Sequence

from recell.cluster.placement import Member, NodeId

# The backups of one primary's partitions are spread over this many ring successors. More partners share
# the load after a failure more evenly, but make more pairs of simultaneous disk losses fatal.
PARTNER_COUNT = 2


class Ring:
    """A cyclic order of nodes in which neighbours are on different machines where possible."""

    def __init__(self, members: Mapping[NodeId, Member]) -> None:
        nodes_by_machine = collections.defaultdict(list)
        for node_id in sorted(members):
            nodes_by_machine[members[node_id].machine].append(node_id)
        self.nodes = [
            node for row in itertools.zip_longest(*nodes_by_machine.values()) for node in row if node
        ]
        self._members = members
        self._successors: dict[NodeId, list[NodeId]] = {}

    def list_partners(self, node_id: NodeId, variant: int) -> list[NodeId]:
        """Return the nodes on other machines in order of preference. `variant` selects the first one."""
        if node_id not in self._successors:
            index, machine = self.nodes.index(node_id), self._members[node_id].machine
            rotated = self.nodes[index:] + self.nodes[:index]
            self._successors[node_id] = [node for node in rotated if self._members[node].machine != machine]
        successors = self._successors[node_id]
        return successors[variant % PARTNER_COUNT :] + successors[: variant % PARTNER_COUNT]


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
    """Return a replica set from `members` for each partition, keeping `previous` primaries if possible."""
    if not members:
        return [()] * len(previous)
    ring = Ring(members)
    variants = {node_id: itertools.count() for node_id in members}
    return [
        select_distinct_machines(
            [node, *ring.list_partners(node, next(variants[node]))], members, replica_count
        )
        for node in _balance_primaries([target[0] if target else "" for target in previous], ring.nodes)
    ]


def _balance_primaries(previous: list[NodeId], nodes: list[NodeId]) -> list[NodeId]:
    counts = collections.Counter(previous)
    quota, remainder = divmod(len(previous), len(nodes))
    ranking = sorted(nodes, key=lambda node_id: -counts[node_id])
    capacity = collections.Counter(
        {node_id: quota + (rank < remainder) for rank, node_id in enumerate(ranking)}
    )
    kept: list[NodeId | None] = []
    for node_id in previous:
        kept.append(node_id if capacity[node_id] > 0 else None)
        capacity[node_id] -= 1
    receivers = capacity.elements()
    return [node_id or next(receivers) for node_id in kept]
