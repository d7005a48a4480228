"""The RPC methods that store nodes call on each other."""

import enum
from typing import TypeAlias

import msgspec

from recell.cluster.placement import Member, NodeId, ObjectName
from recell.cluster.replication.records import Record
from recell.formats.blob import Blob
from recell.formats.digest import DIGEST_SIZE, Digest
from recell.formats.entry import KEY_SIZE, Key
from recell.formats.pack import SealedBlob
from recell.rpc.method import Method
from recell.storage.engine import DiskSpace

PEER_ROLES = ("store",)

# A disk's durable generation and commit count. A copy from before any later fsync has a lower mark.
DiskMark: TypeAlias = tuple[int, int]


class FinalMark(msgspec.Struct, array_like=True, frozen=True):
    """A disk of `node_id` that has reached `mark` has all that it committed with `partner_id`."""

    node_id: NodeId
    partner_id: NodeId
    down_version: int
    """The statement holds while `Placement.down_versions` has this value for `node_id`."""
    mark: DiskMark


class StopMark(msgspec.Struct, array_like=True, frozen=True):
    """A disk that has reached `mark` has all that the process `boot_id` committed."""

    boot_id: str
    mark: DiskMark


class StreamKind(enum.IntEnum):
    """A primary has one stream of each kind to each backup, so that bulk data delays nothing else."""

    RECORDS = 0
    BLOBS = 1
    # Carries no writes and causes no fsync. The answer shows whether a later epoch has begun.
    EPOCH_CHECKS = 2
    # Carries no writes. The backup saves the disk marks of the other replicas.
    DISK_MARKS = 3


NAME_SIZES = {StreamKind.RECORDS: KEY_SIZE, StreamKind.BLOBS: DIGEST_SIZE}


class WriteBatch(msgspec.Struct, array_like=True):
    """Writes that a primary made under placement `version`. None deletes."""

    sender: NodeId
    kind: StreamKind
    stream_id: int
    sequence: int
    version: int
    records: dict[Key, Record | None] = {}
    blobs: dict[Digest, SealedBlob | None] = {}
    missed_keys: list[Key] = []
    """Keys that the primary is about to report as absent."""
    used_digests: list[Digest] = []
    """Blobs whose last-use time the backup sets."""
    disk_marks: dict[NodeId, DiskMark] = {}
    """Marks of the other replicas, which the backup saves. They include these and all earlier writes."""
    write_number: int = 0
    """The primary's number of the last of these writes."""
    use_times: dict[Digest, int] = {}
    """Earlier uses of blobs, which a replica has missed."""
    stamped_names: list[ObjectName] = []
    """The keys and digests that requests have used, in `gc_epoch` or earlier. See GcGuard."""
    gc_epoch: int = 0


class WriteReceipt(msgspec.Struct, array_like=True):
    """`version` is the backup's placement version."""

    version: int
    space: DiskSpace
    found_keys: list[Key] = []
    """Those `missed_keys` that the backup holds."""
    disk_mark: DiskMark = (0, 0)
    is_synced: bool = True
    """If False, the disk is full, and only the entries and blobs are durable. See `sync_contents`."""


class ReadRequest(msgspec.Struct, array_like=True):
    """The receiver adopts placement `version` before it reads, which fences all earlier epochs."""

    version: int
    names: list[ObjectName]


class ScanRequest(msgspec.Struct, array_like=True):
    version: int
    partition_index: int
    kind: StreamKind
    after: ObjectName
    limit: int


class Latencies(msgspec.Struct, array_like=True, frozen=True):
    """The recent medians that one store node has measured, in seconds."""

    disk: float = 0.0
    round_trips: dict[NodeId, float] = {}
    loop_delay: float = 0.0
    is_busy: bool = False
    """Whether the node's own work explains `loop_delay`."""
    is_updating_index: bool = False

    @property
    def load_delay(self) -> float:
        return self.loop_delay if self.is_busy else 0.0


class Heartbeat(msgspec.Struct):
    node_id: NodeId
    member: Member
    previous_boot_id: str
    """The boot id that the sender last saw in the placement map. A new boot replaces only that one."""
    generation: int
    """The sender's durable DiskGeneration."""
    version: int
    recovered_epochs: dict[int, int]
    """By partition index, the epoch in which the sender finished the backfill."""
    unreachable_boot_ids: list[str]
    record_epochs: dict[int, int] = {}
    """As `recovered_epochs`, for the backfill of records alone."""
    deferred_node_ids: list[NodeId] | None = None
    """The nodes that should not rejoin while the sender directs a traversal. None if it directs none."""
    witnessed_generations: dict[NodeId, int] = {}
    """The highest DiskGeneration that each other node has announced to the sender."""
    is_disk_salvaged: bool = False
    """Whether the sender's disk lost its identity through damage, and kept its blobs."""
    has_corrupt_blobs: bool = False
    """If True, no other holder of the sender's partitions is deferred: it may have the only intact copy."""
    is_disk_full: bool = False
    """Whether the sender cannot write at all, and so cannot take part in a recovery."""
    latencies: Latencies = Latencies()
    used_bytes: int = 0
    """The size of the sender's packs."""
    available_bytes: int = 0
    """The free space of the sender's disk beyond its reserve. Negative if the disk is nearly full."""
    commit_count: int = 0
    """With `generation`, the sender's DiskMark."""
    partner_marks: dict[NodeId, DiskMark] = {}
    """The highest mark that the sender has received from each of its partners."""
    final_marks: list[FinalMark] = []
    stop_mark: StopMark | None = None
    """The mark of the sender's last graceful stop."""


class HeartbeatReply(msgspec.Struct, array_like=True):
    version: int
    """The controller's placement version."""
    should_probe_disk: bool
    """Whether the node must measure its disk even while it is idle."""
    is_traversal_waiting: bool = False
    """Whether GC, fsck or usage accounting needs every partition's records on all of its replicas."""


WRITE = Method("replica.write", WriteBatch, WriteReceipt)
READ_RECORDS = Method("replica.read_records", ReadRequest, list[Record | None])
FIND_MISSING = Method("replica.find_missing", ReadRequest, list[Digest])
READ_USE_TIMES = Method("replica.read_use_times", ReadRequest, dict[Digest, int])
# Returns the digests whose copies the receiver has dropped as corrupt.
FIND_CORRUPT = Method("replica.find_corrupt", ReadRequest, list[Digest])
# Answers a non-empty prefix of the digests.
READ_BLOBS = Method("replica.read_blobs", ReadRequest, list[Blob | None])
# The same without a fence, for an evicted node, which keeps the blobs of its target partitions.
READ_RETAINED_BLOBS = Method("replica.read_retained_blobs", list[Digest], list[Blob | None])
# Returns sorted names, each with its record version. That of an intact blob is the hour of its last use.
SCAN = Method("replica.scan", ScanRequest, dict[ObjectName, bytes])
# Returns the concatenated names on which the receiver may differ from `Partition.base`, or None if unknown.
LIST_WRITES: Method[ScanRequest, bytes | None] = Method("replica.list_writes", ScanRequest, bytes | None)
# Says that the writes to these partitions before this position are on every node of their `base`.
TRIM_WRITES = Method("replica.trim_writes", tuple[list[int], tuple[int, int]], None)
# Asks a primary to copy blobs to the replicas that lack them.
REPAIR_BLOBS = Method("replica.repair_blobs", list[Digest], None)
# Has the receiver keep the DiskGeneration of a node on its own disk, and its final marks in memory.
ANNOUNCE_GENERATION = Method("replica.announce_generation", tuple[NodeId, int, list[FinalMark]], None)
# Returns whether the receiver is in contact with a controller.
PROBE = Method("replica.probe", None, bool)
# Returns early if the controller's placement version exceeds the sender's.
HEARTBEAT = Method("controller.heartbeat", Heartbeat, HeartbeatReply)
