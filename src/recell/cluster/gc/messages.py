"""The requests and reports of GC, fsck and usage accounting, and the traversal protocol beneath them."""

import enum

import msgspec

from recell.rpc.method import Method

DEFAULT_KEEP_UNUSED = 14 * 86400.0


class GcRequest(msgspec.Struct, frozen=True):
    """`keep_unused` is the number of seconds for which unreferenced data survives its last use."""

    keep_unused: float = DEFAULT_KEEP_UNUSED
    is_dry_run: bool = False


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


class UsageReport(msgspec.Struct):
    notebooks: list[Usage]
    users: list[Usage]


class Phase(enum.Enum):
    TRACE = "trace"
    SWEEP_CELL_ENTRIES = "sweep cell entries"
    SWEEP_TASK_ENTRIES = "sweep task entries"
    SWEEP_BLOBS = "sweep blobs"
    COMPACT = "compact"
    VERIFY = "verify"
    COMPARE_REPLICAS = "compare replicas"


class TraversalPlan(msgspec.Struct, frozen=True):
    """One traversal, valid while every partition is in the epoch that it had at `placement_version`.

    Without `reports_missing_blobs` every blob is optional, so none is traced under two tags. The blobs of
    entries are also optional if the cluster `has_attached_imports`. The sweeps follow `request`, and spare
    what is stamped at `horizon` or above.
    """

    traversal_id: str
    placement_version: int
    has_attached_imports: bool
    reports_missing_blobs: bool = False
    request: GcRequest = GcRequest(is_dry_run=True)
    horizon: int = 0


class PhaseRequest(msgspec.Struct):
    traversal_id: str
    step_number: int
    phase: Phase


class PhaseResult(msgspec.Struct):
    """`counts` holds increments of report fields, by name."""

    counts: dict[str, int]
    problems: list[Problem]


class MarkRequest(msgspec.Struct):
    traversal_id: str
    marks: list[bytes]


COLLECT = Method("gc.collect", GcRequest, GcReport)
CHECK = Method("gc.check", None, FsckReport)
MEASURE_USAGE = Method("gc.measure_usage", None, UsageReport)
# Returns whether the node directs a traversal that every node has begun.
PING = Method("gc.ping", None, bool)
GET_EPOCH = Method("gc.get_epoch", None, int)

BEGIN_TRAVERSAL = Method("gc.begin_traversal", TraversalPlan, None)
END_TRAVERSAL = Method("gc.end_traversal", str, None)
ADD_MARKS = Method("gc.add_marks", MarkRequest, None)
# Starts the step unless it has started. None means that it is still running.
RUN_PHASE: Method[PhaseRequest, PhaseResult | None] = Method("gc.run_phase", PhaseRequest, PhaseResult | None)
READ_REPLICA = Method("gc.read_replica", list[bytes], list[bytes | None])
