"""The requests and reports of GC, fsck and usage accounting, and the traversal protocol beneath them."""

import enum

import msgspec

from recell.cluster.gc.guard import StampPage
from recell.rpc.method import Method

DEFAULT_KEEP_UNUSED = 14 * 86400.0
# Of each kind.
MAX_LISTED_PROBLEMS = 100


class GcMode(enum.Enum):
    """When a cycle discards the marks of the earlier ones. It always does if they cannot be reused."""

    ROUTINE = "routine"  # Once they are FULL_CYCLE_INTERVAL old, or may have grown severalfold.
    AUTOMATIC = "automatic"  # Also if a run or pin was removed since, or `keep_unused` is 0.
    FULL = "full"


class GcRequest(msgspec.Struct, frozen=True):
    """`keep_unused` is the number of seconds for which unreferenced data survives its last use.

    Any cycle with these options that began after `after_epoch` answers the request. The default is now.
    """

    keep_unused: float = DEFAULT_KEEP_UNUSED
    is_dry_run: bool = False
    mode: GcMode = GcMode.AUTOMATIC
    after_epoch: int | None = None


class GcReport(msgspec.Struct):
    """Counts are of one copy, after compression, except that `freed_disk_bytes` covers all replicas."""

    reclaimed_bytes: int = 0
    live_bytes: int = 0
    reclaimed_entries: int = 0
    live_entries: int = 0
    reclaimed_blobs: int = 0
    live_blobs: int = 0
    freed_disk_bytes: int = 0
    open_sessions: int = 0
    keep_unused: float = 0.0
    """That of the request, or the cluster's minimum retention."""
    is_full: bool = False
    examined_objects: int = 0
    """How many times the cycle traced, scanned or swept an object."""


class Problem(msgspec.Struct, frozen=True):
    """One damaged object. `name` is its key or digest in hexadecimal."""

    kind: str
    name: str
    node: str


class FsckReport(msgspec.Struct):
    """Counts cover all replicas. `problems` may list fewer than `problem_count` objects.

    In `recovering_partitions`, a blob that has not reached every replica yet is not a problem.
    """

    verified_entries: int = 0
    verified_blobs: int = 0
    verified_bytes: int = 0
    problem_count: int = 0
    problems: list[Problem] = []
    recovering_partitions: int = 0


class Usage(msgspec.Struct):
    """`stored_bytes` is one copy of all that the runs reach, including what they share with others."""

    name: str
    run_count: int
    stored_bytes: int


class UserUsage(Usage):
    core_hours: float = 0.0
    quota_bytes: int | None = None


class UsageReport(msgspec.Struct):
    notebooks: list[Usage]
    users: list[UserUsage]


class Phase(enum.Enum):
    TRACE_ROOTS = "trace roots"
    TRACE = "trace"
    SCAN = "scan"
    SWEEP_CELL_ENTRIES = "sweep cell entries"
    SWEEP_TASK_ENTRIES = "sweep task entries"
    SWEEP_BLOBS = "sweep blobs"
    COMPACT = "compact"
    COMPACT_UNLESS_BUSY = "compact unless busy"
    VERIFY = "verify"
    COMPARE_REPLICAS = "compare replicas"
    DISCARD_MARKS = "discard marks"


class Purpose(enum.IntEnum):
    GC = 1
    FSCK = 2
    DRY_RUN = 3
    USAGE = 4


class TraversalPlan(msgspec.Struct, frozen=True):
    """One traversal. GC cycles of one `generation` add to the same marks, and their `cutoff` rises.

    If it `is_durable`, the marks are replicated. Otherwise it is valid only while every partition is in the
    epoch that it had at `placement_version`. The blobs of entries are optional if the cluster
    `has_attached_imports`. The sweeps spare what is stamped at `horizon` or above, and what was used or is
    marked at `cutoff` or later. `epoch` is 0 unless the traversal began a GC epoch.
    """

    purpose: Purpose
    generation: int
    placement_version: int
    loss_version: int
    has_attached_imports: bool
    is_durable: bool = False
    epoch: int = 0
    horizon: int = 0
    cutoff: float = 0.0


class PhaseRequest(msgspec.Struct):
    """Asks a node to run `phase` on the partitions at `indexes`. A higher `step` cancels a lower one."""

    plan: TraversalPlan
    step: tuple[int, int]
    phase: Phase
    placement_version: int
    indexes: list[int]


class PartitionResult(msgspec.Struct):
    """`counts` holds increments of report fields, by name."""

    counts: dict[str, int] = {}
    problems: list[Problem] = []


class PhaseResult(msgspec.Struct):
    """What happened since the last poll. `counts` includes the work on unfinished partitions."""

    finished: dict[int, PartitionResult]
    counts: dict[str, int]


class MarkRequest(msgspec.Struct):
    """`chunks` has partition indexes, each with an encoded MarkChunk."""

    plan: TraversalPlan
    chunks: list[tuple[int, bytes]]


class StampRequest(msgspec.Struct):
    """The sender has been a replica of partition `index` since the placement `first_version`."""

    index: int
    first_prefix: int
    first_version: int


COLLECT = Method("gc.collect", GcRequest, GcReport)
# The request has the meaning of `GcRequest.after_epoch`.
CHECK: Method[int | None, FsckReport] = Method("gc.check", int | None, FsckReport)
MEASURE_USAGE = Method("gc.measure_usage", None, UsageReport)
# Returns whether the node directs a traversal.
PING = Method("gc.ping", None, bool)
GET_EPOCH = Method("gc.get_epoch", None, int)

# Only a traversal that is not durable needs this.
BEGIN_TRAVERSAL = Method("gc.begin_traversal", TraversalPlan, None)
END_TRAVERSAL = Method("gc.end_traversal", TraversalPlan, None)
ADD_MARKS = Method("gc.add_marks", MarkRequest, None)
# Starts the step unless it is running, and waits a few seconds for it.
RUN_PHASE = Method("gc.run_phase", PhaseRequest, PhaseResult)
READ_REPLICA = Method("gc.read_replica", list[bytes], list[bytes | None])
READ_STAMPS: Method[StampRequest, StampPage | None] = Method("gc.read_stamps", StampRequest, StampPage | None)
