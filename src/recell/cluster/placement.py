"""The placement map: which store nodes hold each partition of the keys and digests."""

from collections.abc import Iterable
from typing import TypeAlias

import msgspec
import zstandard

NodeId: TypeAlias = str
# An index key or a blob digest. Both end with a digest, whose first two bytes select the partition.
ObjectName: TypeAlias = bytes

# The value in `Partition.holders` of a node whose blobs still count, but whose records do not.
BLOBS_ONLY = -1

_PREFIX_BITS = 16
# A larger map is compressed, so that it fits in one transaction of the coordinator.
_MAX_UNCOMPRESSED_SIZE = 512 * 1024


def get_partition_indexes(names: Iterable[ObjectName], partition_count: int) -> list[int]:
    return [(name[-32] << 8 | name[-31]) * partition_count >> _PREFIX_BITS for name in names]


class Member(msgspec.Struct, array_like=True, frozen=True):
    """A store node. `boot_id` identifies one run of its process, and `disk_id` its data directory."""

    address: str
    machine: str
    disk_id: str
    boot_id: str
    is_up: bool = True
    is_draining: bool = False


class Probation(msgspec.Struct, array_like=True, frozen=True):
    """The process `boot_id` is slow. It is listed as down, unless a partition needs it or too many are."""

    boot_id: str
    reason: str
    duration: float
    """The seconds for which the node must be healthy without interruption."""


class Partition(msgspec.Struct, array_like=True, frozen=True):
    epoch: int = 0
    """The placement version at which `replicas` or `sources` last changed or one of them restarted."""
    replicas: tuple[NodeId, ...] = ()
    """The primary, then the backups. Empty while the partition is unavailable."""
    sources: tuple[NodeId, ...] = ()
    """The former replicas that the primary reads until recovery ends."""
    target: tuple[NodeId, ...] = ()
    """The value of `replicas` when every member is up."""
    history: tuple[tuple[NodeId, ...], ...] = ()
    """Each replica set since the last finished recovery. A committed write is on all nodes of some set."""
    holders: dict[NodeId, int] = {}
    """The nodes in `history`, each with the epoch since which it has been there without interruption."""
    is_clean: bool = False
    """Whether every replica holds every committed write."""
    are_records_recovered: bool = False
    """Whether the recovery of records has been finished ahead of that of blobs, for GC."""
    base: tuple[NodeId, ...] = ()
    """The last replicas that were clean, unless one has lost its disk. Their logs say where they differ."""
    base_epoch: int = 0
    """The epoch in which the partition was last clean."""
    replica_epochs: dict[NodeId, int] = {}
    """The last `replicas` that served, each with the epoch since which no request was served without it."""

    @property
    def has_all_records(self) -> bool:
        """Whether every replica holds every committed record, and no other node's records can return."""
        return self.is_clean or self.are_records_recovered

    @property
    def has_absent_holder(self) -> bool:
        return len(self.holders) > len(self.replicas) + len(self.sources)

    @property
    def record_peers(self) -> tuple[NodeId, ...]:
        return tuple(filter(self.holds_records, self.peers))

    def holds_records(self, node_id: NodeId) -> bool:
        return self.holders.get(node_id, BLOBS_ONLY) != BLOBS_ONLY

    @property
    def primary(self) -> NodeId | None:
        return self.replicas[0] if self.replicas else None

    @property
    def backups(self) -> tuple[NodeId, ...]:
        return self.replicas[1:]

    @property
    def peers(self) -> tuple[NodeId, ...]:
        """The nodes that the primary needs in this epoch."""
        return self.replicas[1:] + self.sources


class RoutingTable(msgspec.Struct, array_like=True, frozen=True):
    """The part of the placement map that clients and workers need."""

    version: int = 0
    addresses: dict[NodeId, str] = {}
    """The store nodes that are up."""
    primaries: list[str | None] = []
    """The address of each partition's primary, or None while the partition is unavailable."""
    readers: dict[int, list[str]] = {}
    """For each unavailable partition, the addresses of the live nodes that may hold its blobs."""
    backups: dict[int, list[str]] = {}
    """For each clean partition, the addresses of its backups."""
    boot_ids: dict[str, str] = {}
    """By address. A node that lost power and restarted resets old connections only when they are used."""

    def is_outdated_by(self, other: "RoutingTable") -> bool:
        """Return whether `other` differs in more than the backups of further partitions."""
        backups = {index: other.backups.get(index, []) for index in self.backups}
        return self != msgspec.structs.replace(other, version=self.version, backups=backups)

    def list_restarted_nodes(self, previous: "RoutingTable") -> list[str]:
        """Return the addresses of the processes that `previous` does not know."""
        return [
            address for address, boot_id in self.boot_ids.items() if previous.boot_ids.get(address) != boot_id
        ]


class Placement(msgspec.Struct, frozen=True):
    version: int
    replica_count: int
    members: dict[NodeId, Member]
    partitions: list[Partition]
    is_restored: bool = False
    """The coordinator lost the map, and this is a copy. Any store node may hold a newer one."""
    is_node_awaited: dict[NodeId, bool] = {}
    """In a restored map, True for the cluster file's store nodes and False for the ones removed since."""
    down_versions: dict[NodeId, int] = {}
    """For each member that is down, the version since which it has been down without interruption."""
    probations: dict[NodeId, Probation] = {}
    loss_version: int = 0
    """The last version that gave up a disk or followed a restore, and so may have lost committed data."""

    def list_awaited_nodes(self) -> list[NodeId]:
        """Return the nodes that must report before a restored map is used."""
        is_awaited = dict.fromkeys(self.members, True) | self.is_node_awaited
        return sorted(node_id for node_id in is_awaited if is_awaited[node_id])

    @property
    def is_clean(self) -> bool:
        """Whether no partition is unavailable or recovering."""
        return all(partition.is_clean for partition in self.partitions)

    @property
    def unavailable_count(self) -> int:
        return sum(not partition.replicas for partition in self.partitions)

    @property
    def underreplicated_count(self) -> int:
        """The available partitions that may have data on fewer than `replica_count` members that are up."""
        live_ids = {node_id for node_id, member in self.members.items() if member.is_up}
        return sum(
            any(len(live_ids.intersection(nodes)) < self.replica_count for nodes in partition.history)
            for partition in self.partitions
            if partition.replicas
        )

    def get_indexes(self, names: Iterable[ObjectName]) -> list[int]:
        """Return the partition index of each name."""
        return get_partition_indexes(names, len(self.partitions))

    def get_prefixes(self, index: int) -> range:
        """Return the two-byte digest prefixes that belong to the partition at `index`."""
        start, stop = (-(-(bound << _PREFIX_BITS) // len(self.partitions)) for bound in (index, index + 1))
        return range(start, stop)

    def select_primary_indexes(self, node_id: NodeId) -> list[int]:
        return [index for index, partition in enumerate(self.partitions) if partition.primary == node_id]

    def has_distinct_machines(self, index: int) -> bool:
        """Return whether the replicas of the partition at `index` are on `replica_count` machines."""
        machines = {self.members[node_id].machine for node_id in self.partitions[index].replicas}
        return len(machines) >= self.replica_count

    def build_routing_table(self) -> RoutingTable:
        addresses = {node_id: member.address for node_id, member in self.members.items() if member.is_up}
        primaries = [partition.primary and addresses[partition.primary] for partition in self.partitions]
        readers = {
            index: [addresses[node_id] for node_id in partition.holders if node_id in addresses]
            for index, partition in enumerate(self.partitions)
            if not partition.replicas
        }
        backups = {
            index: [addresses[node_id] for node_id in partition.backups]
            for index, partition in enumerate(self.partitions)
            if partition.is_clean
        }
        boot_ids = {address: self.members[node_id].boot_id for node_id, address in addresses.items()}
        return RoutingTable(self.version, addresses, primaries, readers, backups, boot_ids)


def encode_placement(placement: Placement) -> bytes:
    encoded = msgspec.msgpack.encode(placement)
    return encoded if len(encoded) <= _MAX_UNCOMPRESSED_SIZE else zstandard.compress(encoded)


def decode_placement(encoded: bytes) -> Placement:
    is_compressed = encoded.startswith(zstandard.FRAME_HEADER)
    return msgspec.msgpack.decode(zstandard.decompress(encoded) if is_compressed else encoded, type=Placement)


def create_placement(partition_count: int, replica_count: int) -> Placement:
    """Return the placement map of a cluster that no node has joined."""
    return Placement(0, replica_count, {}, [Partition()] * partition_count)
