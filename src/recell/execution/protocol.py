"""The RPC methods between clients, task queues and workers."""

import math
from collections.abc import Sequence
from typing import TypeAlias

import msgspec

from recell.cluster.key_access import KeyProof
from recell.execution.messages import Call, CallSource, Failure, Origin, Outcomes, Usage
from recell.formats.batches import split_by_size
from recell.formats.blob import Blob
from recell.formats.content import Content
from recell.formats.digest import Digest
from recell.formats.entry import KEY_SIZE, Entry, Key
from recell.formats.errors import ClusterError
from recell.formats.resources import Resources
from recell.formats.trace import AbandonedWriter, Observation, UpdatedFile
from recell.formats.volatility import VolatileReason
from recell.rpc.method import Method

# The index key of the task, plus a suffix if it must not merge with ordinary calls of that key.
TaskId: TypeAlias = bytes
# A digest of the group's function, of FUNCTION_ID_SIZE bytes, followed by one of the whole group.
GroupId: TypeAlias = bytes
# Slots, bytes of memory and named resources (demand.py).
Amounts: TypeAlias = dict[str, float]

FUNCTION_ID_SIZE = 8
HEARTBEAT_INTERVAL = 1.0
CLAIM_TIMEOUT = 4.0
# A task counts as stalled for this many seconds after its worker has last said so.
STALL_REPORT_TIMEOUT = 1.0
# The size at which a list of calls or failures continues in another message.
MESSAGE_SIZE = 16 << 20
# A lease should occupy a slot for this long: enough to amortize its round trips and fsyncs.
LEASE_DURATION = 0.1
# The limit for a long backlog that has its queue to itself. A worker crash loses this much work per slot.
MAX_LEASE_DURATION = 5.0
MAX_LEASE_SIZE = 2048
MAX_LEASE_INPUT_SIZE = 64 * 1024 * 1024
# Workers keep contents of this size on their disks, and queues send tasks to them.
MIN_CACHED_SIZE = 128 * 1024


class QueueFullError(ClusterError):
    """A task queue holds its maximum number of calls. The client retries."""


def get_task_key(task_id: TaskId) -> Key:
    return task_id[:KEY_SIZE]


def get_unique_task_id(call: Call) -> TaskId:
    return call.key + call.id.to_bytes(8)


# Clients


class EncodedGroup(msgspec.Struct, array_like=True, frozen=True):
    """A TaskGroup as opaque `data`, with the fields that a queue reads.

    If `worker_owner` is set, only a worker with exactly that `WorkerInfo.owner` runs the group.
    """

    id: GroupId
    name: str
    environment: dict[str, str]
    retries: int
    cache: bool
    data: bytes
    worker_owner: str = ""
    timeout: float | None = None
    is_forced: bool = False
    prologue_id: str = ""  # If set, only a worker with that `WorkerInfo.prologue_id` runs the group.
    resources: Resources | None = None
    job_cluster_id: str = ""


class CallBatch(msgspec.Struct, array_like=True):
    """Calls for one queue. `id` is unique on its connection. A call's index is its id - `first_call_id`.

    If `is_proxied`, the queue schedules them although other nodes are the primaries of their keys.
    """

    id: int
    group_id: GroupId
    first_call_id: int
    calls: list[Call]
    is_proxied: bool = False
    source: CallSource | None = None


class SubmitRequest(msgspec.Struct, array_like=True):
    """`depth` is 0 for the calls of a client, and one more than a task's own for the calls of that task."""

    gc_epoch: int
    groups: list[EncodedGroup]
    batches: list[CallBatch]
    depth: int = 0
    key_proof: KeyProof | None = None


class CancelRequest(msgspec.Struct, array_like=True):
    """Withdraw batches. `interrupt` also stops their running tasks, unless another call waits for them."""

    batch_ids: list[int]
    interrupt: bool


class BatchUpdate(msgspec.Struct, omit_defaults=True):
    """New outcomes and the present state of one batch.

    `blocked_reason` says why no connected worker can run the batch, and `has_environment_mismatch` that
    package versions are the cause. `error` is an encoded RecellError: the queue has dropped the batch.
    `running_count` calls are claimed. If there are any, `slot_count` is the number of all workers' slots.
    A proxy has dropped the calls at `redirected_indexes`, and the client submits them to their primaries.
    """

    batch_id: int
    outcomes: Outcomes
    running_count: int = 0
    blocked_reason: str = ""
    has_environment_mismatch: bool = False
    error: bytes = b""
    slot_count: int = 0
    redirected_indexes: list[int] = []
    notice: str = ""  # For the user.
    lacks_resources: bool = False  # The cause of `blocked_reason` is that all workers are too small.


SUBMIT = Method("queue.submit", SubmitRequest, None)
CANCEL = Method("queue.cancel", CancelRequest, None)
CANCEL_CALLS = Method("queue.cancel_calls", list[TaskId], None)
"""Takes the unique task ids of calls that were cancelled while their claims moved to this queue."""
CANCEL_NESTED = Method("queue.cancel_nested", bytes, None)
"""Takes the `Ancestor.attempt_id` of a parent task that its worker has killed."""
UPDATE_BATCHES = Method("queue_client.update_batches", list[BatchUpdate], None)


# Workers


class WorkerInfo(msgspec.Struct, frozen=True):
    """`owner`, if set, is the only user whose tasks the worker runs. `address` serves its cached blobs.

    A worker that `can_read_keys` runs only the tasks of clients that can too (cluster/key_access.py).
    It has `memory` bytes and the named `resources` for tasks, and its job ends in `remaining_time` seconds.
    """

    node_id: str
    slot_count: int
    environment: dict[str, str]
    owner: str | None = None
    address: str = ""
    can_read_keys: bool = False
    host: str = ""
    prologue_id: str = ""  # That of the `job_script_prologue` which its batch job has run.
    cpus_per_slot: int = 1
    memory: int = 0
    resources: dict[str, float] = {}
    remaining_time: float = math.inf
    job_cluster_id: str = ""

    def serves_cluster(self, job_cluster_id: str) -> bool:
        """The job of one `SLURMCluster` runs no task that was submitted to another."""
        return not (job_cluster_id and self.job_cluster_id) or job_cluster_id == self.job_cluster_id


class JobReport(msgspec.Struct):
    """For `lifetime` seconds, the sender starts workers like `shapes` for the tasks that need them.

    `end_reasons` are the scheduler's, by node id, for the jobs that have ended abnormally since the last one.
    """

    shapes: list[WorkerInfo]
    lifetime: float
    end_reasons: dict[str, str] = {}


class WorkerCondition(msgspec.Struct, frozen=True):
    """`written_directories` has the `View.directory` of the worker's attempts that change real files.

    A worker that `is_quarantined` gets only the tasks that no other can run. One that `has_stalled` has
    recently had a stalled task, of any queue.
    """

    written_directories: frozenset[str] = frozenset()
    is_quarantined: bool = False
    has_stalled: bool = False


class Stall(msgspec.Struct, array_like=True):
    """The machine has held up an attempt for `duration` seconds. `cause` is a predicate in the past tense."""

    task_id: TaskId
    duration: float
    cause: str


class BlockedTask(msgspec.Struct, array_like=True):
    """While it `is_blocked`, the task waits for nested tasks and occupies no slot."""

    task_id: TaskId
    is_blocked: bool


class EndRaceRequest(msgspec.Struct, array_like=True):
    """An attempt that `concedes` has failed, perhaps due to its worker, and leaves the task to any other."""

    task_id: TaskId
    concedes: bool = False


class Fault(msgspec.Struct, array_like=True):
    """`task_count` tasks went wrong on one worker and not on its peers. One that `is_conclusive` suffices.

    One that `is_withdrawal` cancels a conclusive one, whose cause has since shown on many machines.
    """

    reason: str
    task_count: int = 1
    is_conclusive: bool = False
    is_withdrawal: bool = False


class ExtraSlotOffer(msgspec.Struct, array_like=True):
    """A worker whose slots are all busy would run one short lease beyond them. `min_depths` are by user."""

    excluded_users: frozenset[str] = frozenset()
    min_depths: dict[str, int] = {}
    has_other_requests: bool = False
    """Whether other queues have asked for the slot too, probably for tasks whose inputs the worker caches."""

    def accepts_lease(self, user: str, depth: int) -> bool:
        return user not in self.excluded_users and depth >= self.min_depths.get(user, 0)


class FreeResources(msgspec.Struct, array_like=True):
    """A worker has `amounts` for tasks that declare resources, or else room for `default_count` others."""

    amounts: Amounts
    default_count: int


class Reservation(msgspec.Struct, array_like=True):
    """A queue asks a worker to save `demand` for a task, and to pull as soon as that much is free."""

    demand: Amounts
    is_nested: bool = False


class PullRequest(msgspec.Struct, array_like=True):
    """Ask for up to `lease_count` leases. Zero declines a wake-up.

    `queue_count` is the number of queues that share the workers. `max_duration` limits each lease of
    several tasks, in seconds. If there are `preferred_groups`, the long backlogs of other groups come last.
    Calls that are nested less deeply than `min_depth` are refused.
    If there are `bounded_users`, that applies only to theirs.
    The leases must fit into `free`, or into `nested_free` if there is one and they are nested.
    If the worker `has_local_work`, another queue has calls whose inputs it holds.
    """

    lease_count: int
    queue_count: int = 1
    max_duration: float = MAX_LEASE_DURATION
    preferred_groups: Sequence[GroupId] = ()
    min_depth: int = 0
    bounded_users: frozenset[str] = frozenset()
    free: FreeResources | None = None
    nested_free: FreeResources | None = None
    remaining_time: float = math.inf
    has_local_work: bool = False


class Lease(msgspec.Struct, array_like=True):
    """Claimed tasks of one group. `group_data` is empty if it is large: GET_GROUP returns it.

    If `is_proxied`, they are reported to the sender instead of the primaries of their keys, and `blobs`
    has some of their inputs. The tasks `last_retry_ids` have used all but this one of their group's retries.
    If it `is_second_attempt`, the lease has one task, whose first attempt has stalled and may still finish.
    `task_cost` is the estimate by which the queue sized it, or 0. It is charged to `user`.
    If it `is_extra`, it answers an ExtraSlotOffer. `source` is that of its first call.
    After an extra lease that `is_last_extra`, the worker makes no offer until the queue asks for one.
    """

    group_id: GroupId
    group_name: str
    group_data: bytes
    gc_epoch: int
    task_ids: list[TaskId]
    calls: list[Call]
    depth: int = 0
    is_proxied: bool = False
    blobs: Sequence[Blob] = ()
    last_retry_ids: list[TaskId] = []
    is_second_attempt: bool = False
    task_cost: float = 0.0
    user: str = ""
    is_extra: bool = False
    resources: Resources | None = None
    source: CallSource | None = None
    is_last_extra: bool = False

    def remove_tasks(self, task_ids: set[TaskId]) -> None:
        self.calls = [
            call for id_, call in zip(self.task_ids, self.calls, strict=True) if id_ not in task_ids
        ]
        self.task_ids = [task_id for task_id in self.task_ids if task_id not in task_ids]


class Grant(msgspec.Struct, array_like=True):
    """The answer to a PullRequest. Unless `has_more`, the queue sends WAKE when it has work again.

    The next lease would be of `local_group` if this worker holds its inputs, and of `foreign_group` if
    another worker does. If it `has_oversized_tasks`, they did not fit, and cause no WAKE until the next pull.
    If the queue `has_local_work`, this worker holds the inputs of further calls, of any group.
    """

    leases: list[Lease]
    has_more: bool
    local_group: GroupId | None = None
    foreign_group: GroupId | None = None
    has_oversized_tasks: bool = False
    reservation: Reservation | None = None
    has_local_work: bool = False


class CacheUpdate(msgspec.Struct, array_like=True):
    """The contents that entered and left a worker's disk cache."""

    added: list[Content]
    removed: list[Content]


class TaskResult(msgspec.Struct, array_like=True, gc=False):
    task_id: TaskId
    entry: Entry


class VolatileResult(msgspec.Struct, array_like=True):
    """If `call_id` is set, several workers may report this outcome, and it answers only that call."""

    task_id: TaskId
    entry: Entry
    reasons: list[VolatileReason]
    has_modified_in_place: bool = False
    updated_files: list[UpdatedFile] = []
    searches: list[Observation] = []
    call_id: int | None = None
    origin: Origin = Origin()
    read_files: list[Observation] = []


class TaskFailure(msgspec.Struct, array_like=True):
    """`crashed` means that the task's process died. `can_retry` is false after irreversible effects."""

    task_id: TaskId
    failure: Failure
    crashed: bool = False
    can_retry: bool = True
    call_id: int | None = None  # As in VolatileResult.
    used_memory: int = 0  # If the task was killed for lack of memory, the bytes that it had.


class MissingInput(msgspec.Struct, array_like=True):
    task_id: TaskId
    digests: list[Digest]


class Completion(msgspec.Struct, omit_defaults=True):
    """Finished attempts of one group. Their contents were stored or confirmed at `gc_epoch`.

    `task_cost` is the mean number of seconds for which each occupied a slot, or 0 if that is unknown.
    If `is_proxied`, the receiver stores `blobs`, which complete those contents, and forwards the results.
    `report_time` is the present time on the clock of `usages`.
    """

    group_id: GroupId
    gc_epoch: int
    task_cost: float = 0.0
    results: list[TaskResult] = []
    volatile: list[VolatileResult] = []
    failures: list[TaskFailure] = []
    missing_inputs: list[MissingInput] = []
    is_proxied: bool = False
    blobs: Sequence[Blob] = ()
    usages: dict[TaskId, Usage] = {}
    report_time: float = 0.0


Attempt: TypeAlias = TaskResult | VolatileResult | TaskFailure | MissingInput


def measure_message(item: object) -> int:
    return len(msgspec.msgpack.encode(item))


def split_update(update: BatchUpdate) -> list[BatchUpdate]:
    """Return updates that each fit in a message. Every failure carries its task's output."""
    parts = list(split_by_size(update.outcomes.failed, measure_message, MESSAGE_SIZE))
    if len(parts) <= 1:
        return [update]
    last = msgspec.structs.replace(
        update, outcomes=msgspec.structs.replace(update.outcomes, failed=parts.pop())
    )
    return [*(BatchUpdate(update.batch_id, Outcomes(failed=part)) for part in parts), last]


def create_completion(
    group_id: GroupId, gc_epoch: int, attempts: list[Attempt], task_cost: float = 0.0
) -> Completion:
    completion = Completion(group_id, gc_epoch, task_cost)
    for attempt in attempts:
        if isinstance(attempt, TaskResult):
            completion.results.append(attempt)
        elif isinstance(attempt, VolatileResult):
            completion.volatile.append(attempt)
        elif isinstance(attempt, TaskFailure):
            completion.failures.append(attempt)
        else:
            completion.missing_inputs.append(attempt)
    return completion


class TransientLocation(msgspec.Struct, array_like=True):
    """`holders` has the size of each worker's copy by address, newest first. `content` is a stored copy."""

    holders: dict[str, int]
    content: Content


class TransientRange(msgspec.Struct, array_like=True):
    digest: Digest
    offset: int
    size: int


class FindSourcesRequest(msgspec.Struct, array_like=True):
    """The worker at `address` is about to fetch `digests`, and will serve them to others."""

    address: str
    digests: list[Digest]


REGISTER_WORKER = Method("queue.register_worker", WorkerInfo, None)
REPORT_JOBS = Method("queue.report_jobs", JobReport, None)
UPDATE_CONDITION = Method("queue.update_condition", WorkerCondition, None)
HEARTBEAT = Method("queue.heartbeat", None, None)
UPDATE_CACHE = Method("queue.update_cache", CacheUpdate, None)
REPORT_MODULES = Method("queue.report_modules", list[str], None)
PULL = Method("queue.pull", PullRequest, None)
OFFER_EXTRA_SLOT = Method("queue.offer_extra_slot", ExtraSlotOffer, None)
REQUIRE_REGULAR_SLOTS = Method("queue.require_regular_slots", GroupId, None)
"""Says that a task of the group was evicted from an extra slot."""
GET_GROUP = Method("queue.get_group", GroupId, bytes)
COMPLETE = Method("queue.complete", Completion, None)
RELEASE = Method("queue.release", list[TaskId], None)
RECLAIM = Method("queue.reclaim", dict[TaskId, int], None)
"""Names each task with the id of the call for which it was leased."""
RESTORE_PARENTS = Method("queue.restore_parents", dict[TaskId, bytes], None)
"""Follows RECLAIM, and names each nested task with the `Ancestor.attempt_id` of its parent."""
SELECT_AWAITED = Method("queue.select_awaited", list[TaskId], list[TaskId])
SELECT_RUNNING_CALLS = Method("queue.select_running_calls", set[int], set[int])
"""Returns those of the given `Call.id`s that still wait for a claimed task."""
HAS_CALL = Method("queue.has_call", TaskId, bool)
"""Takes the unique task id of a call. Returns whether that call waits, whichever worker claims its task."""
HAS_WAITER = Method("queue.has_waiter", TaskId, bool)
"""Returns whether any call waits for the task."""
REPORT_STALL = Method("queue.report_stall", Stall, None)
REPORT_BLOCKED = Method("queue.report_blocked", BlockedTask, None)
END_RACE = Method("queue.end_race", EndRaceRequest, bool)
"""Returns whether the sender has the task's claim. If so, the queue has revoked any other attempt."""
FIND_SOURCES = Method("queue.find_sources", FindSourcesRequest, list[str])
GET_PEER_BLOBS = Method("worker.get_blobs", list[Digest], list[Blob])
ADD_TRANSIENTS = Method("queue.add_transients", list[tuple[Digest, TransientLocation]], list[bool])
FIND_TRANSIENTS = Method("queue.find_transients", list[Digest], list[TransientLocation | None])
REPORT_UNREACHABLE = Method("queue.report_unreachable", list[Digest], list[None])
READ_TRANSIENTS = Method("worker.read_transients", list[TransientRange], list[bytes])
RELEASE_TRANSIENTS = Method("worker.release_transients", list[Digest], None)
LIST_OWN_ABANDONED_WRITERS = Method("worker.list_abandoned_writers", str, list[AbandonedWriter])
WAKE = Method("worker.wake", bool, None)
"""True asks the worker to pull from the sender next, because no other queue has tasks of that map."""
PREEMPT = Method("worker.preempt", None, None)
"""Asks a busy worker to release the unstarted tasks of its long leases, and to pull from the sender next."""
REQUEST_EXTRA_SLOT = Method("worker.request_extra_slot", None, None)
"""Says that short work waits. The worker pulls from the sender next, or else may send OFFER_EXTRA_SLOT."""
GRANT_EXTRA = Method("worker.grant_extra", list[Lease], None)
"""Answers OFFER_EXTRA_SLOT, which also declines a wake-up, with at most one lease."""
RECORD_FAULT = Method("worker.record_fault", Fault, None)
PRELOAD = Method("worker.preload", list[str], None)
GRANT = Method("worker.grant", Grant, None)
REVOKE = Method("worker.revoke", list[TaskId], None)


# Proxies


class ReserveRequest(msgspec.Struct, array_like=True):
    """Claims for the sender those of `task_ids` that nobody else schedules, and then looks all of them up."""

    gc_epoch: int
    task_ids: list[TaskId]


class ReserveResponse(msgspec.Struct, array_like=True):
    entry_lists: list[list[Entry]]
    conflicting_ids: list[TaskId]


RESERVE = Method("queue.reserve", ReserveRequest, ReserveResponse)
FORWARD_COMPLETION = Method("queue.forward_completion", Completion, list[list[Entry]])
"""As COMPLETE, for results of any groups. Returns their committed entries."""
END_RESERVATIONS = Method("queue.end_reservations", list[TaskId], None)
"""Also renews the sender's other reservations."""


# Monitoring


class GroupStatus(msgspec.Struct):
    user: str
    name: str
    environment: dict[str, str]
    queued_count: int
    running_count: int
    resources: Resources | None = None
    job_cluster_id: str = ""


class WorkerStatus(msgspec.Struct):
    node_id: str
    slot_count: int
    claim_count: int
    owner: str | None


class QueueStatus(msgspec.Struct):
    """The state of one store node's queue. Every worker registers with every queue."""

    groups: list[GroupStatus]
    workers: list[WorkerStatus]
    counters: dict[str, int]


GET_QUEUE_STATUS = Method("queue.get_status", None, QueueStatus)
