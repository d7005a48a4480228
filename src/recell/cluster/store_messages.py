"""The RPC methods that store nodes offer to clients, workers and administrators."""

from typing import Literal, TypeAlias

import msgspec

from recell.cluster.change_logs import LogStatus
from recell.cluster.placement import NodeId, ObjectName, Placement, RoutingTable
from recell.formats.blob import Blob
from recell.formats.digest import Digest
from recell.formats.entry import Entry, Key
from recell.formats.errors import ClusterUnavailableError
from recell.formats.history import Archival
from recell.rpc.method import Method

# The blob data in one message stops at the first blob that reaches this size.
BLOB_BATCH_BYTES = 4 << 20
LOOKUP_BATCH_BYTES = 16 << 20

# A key, the entry that it must hold, and the entry that replaces it or None to remove it.
Swap: TypeAlias = tuple[Key, Entry, Entry | None]
MemberAction: TypeAlias = Literal["drain", "resume", "remove"]


class NotPrimaryError(ClusterUnavailableError):
    """A partition has another primary, or its epoch ended during the request. A write may take effect."""


class NamesRequest(msgspec.Struct, array_like=True):
    gc_epoch: int
    names: list[ObjectName]


class PublishRequest(msgspec.Struct, array_like=True):
    gc_epoch: int
    items: list[tuple[Key, Entry]]


class SwapRequest(msgspec.Struct, array_like=True):
    gc_epoch: int
    swaps: list[Swap]
    are_markers: bool = False


class ArchiveRequest(msgspec.Struct, array_like=True):
    gc_epoch: int
    archivals: list[Archival]


class PutBlobsRequest(msgspec.Struct, array_like=True):
    gc_epoch: int
    blobs: list[Blob]
    is_for_task: bool = False


class WatchRequest(msgspec.Struct, array_like=True):
    """Asks for a routing table newer than `version`. The answer is None after `duration` seconds."""

    version: int
    duration: float


class MemberRequest(msgspec.Struct, array_like=True):
    node_id: NodeId
    action: MemberAction
    disk_id: str
    """The member's disk. A delayed request must not apply to a later node with the same `node_id`."""


# Answers a non-empty prefix of the keys, of about LOOKUP_BATCH_BYTES.
LOOKUP = Method("store.lookup", NamesRequest, list[list[Entry]])
# As LOOKUP, but damage on the primary may cause a miss, and so may an ended epoch if all keys are of tasks.
PROVISIONAL_LOOKUP = Method("store.provisional_lookup", NamesRequest, list[list[Entry]])
PUBLISH = Method("store.publish", PublishRequest, list[list[Entry]])
SWAP = Method("store.swap", SwapRequest, list[list[Entry]])
# Takes the keys of change logs. A node answers None while it has dropped a blob whose fate is unknown.
GET_LOG_STATUSES = Method("store.get_log_statuses", NamesRequest, list[LogStatus | None])
ARCHIVE = Method("store.archive", ArchiveRequest, None)
# Returns whether each blob is saved.
CONFIRM_BLOBS = Method("store.confirm_blobs", NamesRequest, list[bool])
GET_CHILDREN = Method("store.get_children", NamesRequest, list[bytes | None])
PUT_BLOBS = Method("store.put_blobs", PutBlobsRequest, None)
# Answers a non-empty prefix of the digests, of about BLOB_BATCH_BYTES.
GET_BLOBS = Method("store.get_blobs", list[Digest], list[Blob | None])
WATCH_ROUTES: Method[WatchRequest, RoutingTable | None] = Method(
    "store.watch_routes", WatchRequest, RoutingTable | None
)
GET_PLACEMENT = Method("store.get_placement", None, Placement)
CHANGE_MEMBER = Method("store.change_member", MemberRequest, None)


def measure_blob(blob: Blob) -> int:
    """Return the approximate encoded size of `blob` in bytes."""
    return len(blob.digest) + len(blob.children) + len(blob.data)
