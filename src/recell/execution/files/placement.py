"""Which workers a file request goes to. Every store node computes the same answer.

A worker that checked a shard before has its names, inodes and ACLs cached. Consistent hashing with bounded
loads gives each worker and each machine an equal share, and moves few shards when a worker is replaced.
"""

import bisect
import functools
from collections import Counter
from collections.abc import Iterator

from recell.formats.digest import Digest, hash_parts

# The node id and the host of each worker.
Members = frozenset[tuple[str, str]]


def order_workers(members: Members, group: bytes, index: int, count: int) -> list[str]:
    """Return the node ids of `members`, in their order for shard `index` of the `count` shards of `group`."""
    if not members:
        return []
    first = _assign_shards(members, group, count)[index]
    others = _walk_ring(members, hash_parts(group, b"substitute %d" % index))
    return [first, *(node_id for node_id, _ in others if node_id != first)]


@functools.lru_cache(maxsize=256)
def _assign_shards(members: Members, group: bytes, count: int) -> list[str]:
    worker_limit, host_limit = -(-count // len(members)), -(-count // len({host for _, host in members}))
    worker_loads, host_loads, node_ids = Counter[str](), Counter[str](), []
    for index in range(count):
        ring = _walk_ring(members, hash_parts(group, b"%d" % index))
        available = (item for item in ring if worker_loads[item[0]] < worker_limit)
        first = next(available)
        node_id, host = (
            first
            if host_loads[first[1]] < host_limit
            else next((item for item in available if host_loads[item[1]] < host_limit), first)
        )
        worker_loads[node_id] += 1
        host_loads[host] += 1
        node_ids.append(node_id)
    return node_ids


def _walk_ring(members: Members, position: Digest) -> Iterator[tuple[str, str]]:
    ring = _build_ring(members)
    start = bisect.bisect(ring, position, key=_hash_member)
    return (ring[index - len(ring)] for index in range(start, start + len(ring)))


@functools.lru_cache(maxsize=16)
def _build_ring(members: Members) -> list[tuple[str, str]]:
    return sorted(members, key=_hash_member)


@functools.lru_cache(maxsize=2**14)
def _hash_member(member: tuple[str, str]) -> Digest:
    return hash_parts(member[0].encode())
