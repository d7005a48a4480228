"""The objects that a task queue links together. All compare and hash by identity."""

import enum
import math
from collections import OrderedDict
from collections.abc import Hashable
from typing import NamedTuple

import msgspec

from recell.execution.demand import count_concurrent_tasks
from recell.execution.messages import Call, CallSource
from recell.execution.protocol import EncodedGroup, TaskId, WorkerCondition, WorkerInfo


class TaskState(enum.Enum):
    CHECKING = enum.auto()
    """An index lookup is in progress. Every task starts here, and returns here before each new attempt."""
    QUEUED = enum.auto()
    CLAIMED = enum.auto()
    FINISHED = enum.auto()


class Exclusion(NamedTuple):
    """The workers that a task avoids after it went wrong on some. Unless it `is_strict`, it soon expires."""

    node_ids: frozenset[str]
    hosts: frozenset[str] = frozenset()
    is_strict: bool = False
    avoids_suspects: bool = False
    is_permanent: bool = False

    def allows(self, worker: "WorkerRecord", lane: "Lane") -> bool:
        info = worker.info
        is_suspect = self.avoids_suspects and info.node_id in lane.suspects and lane.has_few_suspects
        return not (is_suspect or info.node_id in self.node_ids or info.host in self.hosts)


class FailedAttempt(NamedTuple):
    """`system_error` is empty if the machine cannot have caused the failure."""

    worker: "WorkerRecord"
    system_error: str
    message: str


class Backlog(msgspec.Struct, eq=False):
    """The `count` QUEUED calls of a lane whose inputs `holder` caches, oldest first.

    `wait_time` is the time since the holder last took any of them. `is_rerouted` means that other
    holders have been considered for them. It `is_refused` once the holder's ExtraSlotOffer has excluded them.
    """

    holder: "WorkerRecord | None"
    waiters: "OrderedDict[Waiter, None]" = msgspec.field(default_factory=OrderedDict)
    count: int = 0
    wait_time: float = 0.0
    is_announced: bool = False
    is_rerouted: bool = False
    is_refused: bool = False
    positions: list[tuple[int, TaskId]] = []  # Sorted, for call_order.py. It may have calls that have left.


class Lane(msgspec.Struct, eq=False):
    """One user's calls of one group and depth: `submitted_count` so far, of which `queued_count` are QUEUED.

    `backlogs` has the latter by holder, and the holders cache `held_size` bytes of their inputs. Any worker
    may take the `open_count` calls of `open_backlogs`. The others are reserved for their holders.
    If it `is_cheap_to_move`, its tasks take much longer than the transfer of their inputs.
    The holders of `lost_backlogs` are lost, so no limit on transfers applies to their calls.
    Those of the open `absent_backlogs` are lost, refuse the lane, or have not pulled here recently.
    Every queue has a similar share of the group's calls, unless the lane `is_proxied`. In that case,
    workers claimed `recent_claim_count` calls in the last `recent_wait_time` seconds with any queued.
    When those began, the queue had granted `initial_lease_count` leases of all proxied lanes, and
    `initial_extra_count` for extra slots.
    `can_read_keys` is true of the clients that submitted the calls. `charged_user` submitted their outermost
    ancestor, or is `user`.
    The calls of `repeats` are in none of `backlogs`. They go first, to the workers that their key allows.
    Of the `worker_ids` that have had calls, `suspects` had a system error or a stall. Several workers have
    had each of the `reproduced_errors` on one task. `running_time` is the age of the oldest running lease.
    `idle_time` has passed since the last lease began. After an eviction, the lane `needs_regular_slots`.
    `reserving_workers` save resources for it. `job_endings` say why jobs of `worker_ids` ended abnormally.
    `position_count` estimates the calls that all queues have received. `max_result_size` is in bytes.
    """

    user: str
    group: EncodedGroup
    depth: int = 0
    is_proxied: bool = False
    can_read_keys: bool = False
    charged_user: str = ""
    backlogs: "dict[WorkerRecord | None, Backlog]" = {}
    open_backlogs: OrderedDict[Backlog, None] = msgspec.field(default_factory=OrderedDict)
    queued_count: int = 0
    open_count: int = 0
    held_size: int = 0
    is_cheap_to_move: bool = False
    lost_backlogs: "list[Backlog]" = []
    absent_backlogs: "list[Backlog]" = []
    submitted_count: int = 0
    recent_claim_count: int = 0
    initial_lease_count: int = 0
    initial_extra_count: int = 0
    recent_wait_time: float = 0.0
    batches: "dict[Batch, None]" = {}
    environment_matches: dict[frozenset[tuple[str, str]], bool] = {}
    compatible_infos: "dict[WorkerRecord, WorkerInfo]" = {}  # A worker's `info` is replaced with any change.
    repeats: dict[Exclusion, Backlog] = {}
    worker_ids: set[str] = set()
    suspects: set[str] = set()
    reproduced_errors: set[str] = set()
    needs_quarantined_workers: bool = False
    running_time: float = 0.0
    needs_regular_slots: bool = False
    idle_time: float = 0.0
    reserving_workers: "set[WorkerRecord]" = set()
    job_endings: list[str] = []
    position_count: int = 0
    max_result_size: int | None = None
    has_failed_calls: bool = False

    @property
    def has_few_suspects(self) -> bool:
        return 2 * len(self.suspects) <= len(self.worker_ids)

    def list_queued_waiters(self) -> "list[Waiter]":
        return [
            item for backlog in (*self.backlogs.values(), *self.repeats.values()) for item in backlog.waiters
        ]

    def get_backlog(self, tasks: "TaskSet") -> Backlog:
        """Return the backlog of the QUEUED `tasks`."""
        return self.repeats[tasks.exclusion] if tasks.exclusion else self.backlogs[tasks.holder]

    def find_backlog(self, worker: "WorkerRecord") -> Backlog | None:
        """Return the calls from which `worker` would receive a lease."""
        backlog = self._choose_backlog(worker) if self.queued_count else None
        return backlog if backlog and worker.accepts_lane(self) else None

    def _choose_backlog(self, worker: "WorkerRecord") -> Backlog | None:
        for exclusion, backlog in self.repeats.items():
            if exclusion.allows(worker, self):
                return backlog
        if not worker.accepts_open_calls:
            return self.backlogs.get(worker)
        own_backlog = self.backlogs.get(worker) or self.backlogs.get(None)
        if own_backlog:
            return own_backlog
        if worker.accepts_transfers or self.is_cheap_to_move:
            return next(iter(self.open_backlogs), None)
        for backlog in self.absent_backlogs if worker.has_transfer_budget else self.lost_backlogs:
            if backlog in self.open_backlogs:
                return backlog
        return None

    def set_open(self, backlog: Backlog, is_open: bool) -> None:
        """An open backlog moves to the end of the rotation."""
        if backlog in self.open_backlogs:
            del self.open_backlogs[backlog]
            self.open_count -= backlog.count
        if is_open:
            self.open_backlogs[backlog] = None
            self.open_count += backlog.count

    def enqueue_calls(self, waiter: "Waiter") -> None:
        holder = waiter.tasks.holder
        if exclusion := waiter.tasks.exclusion:
            self.repeats.setdefault(exclusion, Backlog(None))
        elif holder not in self.backlogs:
            self.backlogs[holder] = Backlog(holder)
            self.set_open(self.backlogs[holder], holder is None)
        self.get_backlog(waiter.tasks).waiters[waiter] = None
        waiter.is_indexed = False
        self._add_count(waiter.tasks, len(waiter.calls))

    def dequeue_calls(self, waiter: "Waiter") -> None:
        backlog = self.get_backlog(waiter.tasks)
        del backlog.waiters[waiter]
        self._add_count(waiter.tasks, -len(waiter.calls))
        if not backlog.waiters and waiter.tasks.exclusion:
            del self.repeats[waiter.tasks.exclusion]
        elif not backlog.waiters:
            self.set_open(self.backlogs.pop(backlog.holder), False)

    def _add_count(self, tasks: "TaskSet", count: int) -> None:
        backlog = self.get_backlog(tasks)
        backlog.count += count
        self.queued_count += count
        self.held_size += count * tasks.held_size
        if backlog in self.open_backlogs:
            self.open_count += count


class Batch(msgspec.Struct, eq=False):
    """The unanswered calls of one CallBatch. If they are nested, `parent_attempt_id` submitted them.

    `call_ids` estimates the range of their ids. An id plus `offset` is the call's position in `lane`.
    """

    client: Hashable
    id: int
    lane: Lane
    gc_epoch: int
    first_call_id: int
    waiters: "dict[Waiter, None]" = {}
    running_count: int = 0
    parent_attempt_id: bytes = b""
    source: CallSource | None = None
    submission_time: float = 0.0  # Unix time, for profiles.
    call_ids: range = range(0)
    offset: int = 0

    def assign_positions(self, calls: list[Call]) -> None:
        """Append `calls` to the positions of `lane`. The other queues have the ids between and around."""
        first_id, last_id = sorted((calls[0].id, calls[-1].id))
        margin = (last_id - first_id) // len(calls) // 2
        self.call_ids = range(first_id - margin, last_id + margin + 1)
        self.offset = self.lane.position_count - self.call_ids.start
        self.lane.position_count += self.call_ids.stop - self.call_ids.start


class Waiter(msgspec.Struct, eq=False):
    """One unanswered call of `batch` for each task in `tasks`.

    If it `precedes_attempt`, it was waiting when the running attempt was leased. With a timeout, it has
    waited for `wait_time` seconds for that attempt.
    """

    batch: Batch
    tasks: "TaskSet"
    calls: dict[TaskId, Call]
    precedes_attempt: bool = False
    wait_time: float = 0.0
    is_indexed: bool = False  # Whether `Backlog.positions` has its calls.

    def get_index(self, task_id: TaskId) -> int:
        """Return the index by which outcomes name the call of `task_id`."""
        return self.calls[task_id].id - self.batch.first_call_id


class LeaseCharge(msgspec.Struct, eq=False):
    """A lease of `lane` has been claimed for `age` seconds, and has cost its user `charged_duration`.

    `expected_duration` is None if the group's cost was unknown. It does not age while it `is_blocked`.
    """

    lane: Lane
    expected_duration: float | None
    charged_duration: float = 0.0
    age: float = 0.0
    is_blocked: bool = False


class Lookup(msgspec.Struct, eq=False):
    """A request to the index, which stamps the entries that it finds with `gc_epoch`."""

    task_ids: list[TaskId] = []
    gc_epoch: int = 0


class TaskSet(msgspec.Struct, eq=False):
    """Tasks that have the same history and whose calls are in the same batches.

    `lookup` is the only one that may end CHECKING, because an earlier one may have missed an entry.
    `owner` is the waiter whose group and view the claimant received. While a failover or a reconnect
    separates the claim from its calls, `owner_call_ids` identifies them.
    `timeout` is the one that the claimant is known to enforce. The sets of one lease share their `charge`.
    `parent_attempt_id` is that of the batch whose calls were removed last.
    A task has `input_size` bytes of large inputs on average, of which `holder` caches `held_size`.
    If it `needs_confirmation`, its last failure was not final only because its worker may be at fault.
    """

    ids: dict[TaskId, None]
    waiters: dict[Waiter, None] = {}
    state: TaskState = TaskState.CHECKING
    lookup: Lookup | None = None
    claimant: "WorkerRecord | None" = None
    owner: Waiter | None = None
    owner_call_ids: dict[TaskId, int] | None = None
    failure_count: int = 0
    crash_count: int = 0
    lost_worker_count: int = 0
    holder: "WorkerRecord | None" = None
    input_size: int = 0
    held_size: int = 0
    timeout: float | None = None
    parent_attempt_id: bytes = b""
    failed_attempts: tuple[FailedAttempt, ...] = ()
    needs_confirmation: bool = False
    exclusion: Exclusion | None = None
    charge: LeaseCharge | None = None

    def begin_attempt(self, owner: Waiter) -> None:
        self.owner, self.timeout = owner, owner.batch.lane.group.timeout
        for waiter in self.waiters:
            waiter.precedes_attempt = True

    def restore_owner(self) -> None:
        if (call_ids := self.owner_call_ids) and self.owner is None:
            for waiter in self.waiters:
                if all(call.id == call_ids[task_id] for task_id, call in waiter.calls.items()):
                    self.owner = waiter

    def get_gc_epoch(self) -> int:
        return max((waiter.batch.gc_epoch for waiter in self.waiters), default=0)


class WorkerRecord(msgspec.Struct, eq=False):
    """A registered worker, or a proxy that has reserved tasks.

    `silent_time` is the time since its last message, while it has claims or an unanswered wake-up.
    It sends no heartbeats for the `reported_count` claims whose results this queue is committing as a proxy.
    `min_depth` and `bounded_users` are those of its last pull, which had no room for `oversized_lanes`.
    It saves its resources for `reserved_lane`. Its job ends in `remaining_time` seconds.
    Unless it `accepts_transfers`, the grant in progress gives it no calls that are costly to move, except
    those of absent holders if it `has_transfer_budget`. `pull_time` is that of its last pull.
    It needs none of the first `module_count` SharedModules.
    """

    peer: Hashable
    info: WorkerInfo
    environment: frozenset[tuple[str, str]]
    claims: dict[TaskSet, None] = {}
    silent_time: float = 0.0
    reported_count: int = 0
    min_depth: int = 0
    bounded_users: frozenset[str] = frozenset()
    accepts_open_calls: bool = True
    accepts_transfers: bool = True
    has_transfer_budget: bool = True
    pull_time: float = -math.inf
    has_unanswered_wake: bool = False
    is_lost: bool = False
    cached_size: int = 0
    module_count: int = 0
    condition: WorkerCondition = WorkerCondition()
    oversized_lanes: set[Lane] = set()
    reserved_lane: Lane | None = None
    remaining_time: float = math.inf

    def count_claims(self) -> int:
        return sum(len(tasks.ids) for tasks in self.claims)

    def accepts_submitter(self, lane: Lane) -> bool:
        if lane.group.worker_owner:
            is_own = lane.group.worker_owner.rpartition("/")[0] == lane.user  # It is "<user>/<client id>".
            return is_own and self.info.owner == lane.group.worker_owner
        if not self.info.serves_cluster(lane.group.job_cluster_id):
            return False
        return self.info.owner in (None, lane.user) and (lane.can_read_keys or not self.info.can_read_keys)

    def find_mismatches(self, lane: Lane) -> dict[str, str]:
        """Return this worker's version of each distribution that differs. "" means not installed."""
        installed = dict(self.environment)
        return {
            name: installed.get(name, "")
            for name, version in lane.group.environment.items()
            if installed.get(name, "") != version
        }

    def accepts_lane(self, lane: Lane) -> bool:
        if lane in self.oversized_lanes:
            return False
        is_exempt = bool(self.bounded_users) and lane.charged_user not in self.bounded_users
        return (is_exempt or lane.depth >= self.min_depth) and self.is_eligible(lane)

    def is_eligible(self, lane: Lane) -> bool:
        return self.can_run(lane) and (lane.needs_quarantined_workers or not self.condition.is_quarantined)

    def can_run(self, lane: Lane) -> bool:
        if lane.compatible_infos.get(self) is not self.info:
            if not self.is_compatible(lane):
                return False
            lane.compatible_infos[self] = self.info
        return lane.group.resources is None or self.has_resources(lane)

    def is_compatible(self, lane: Lane) -> bool:
        return self.has_environment(lane) and self.accepts_submitter(lane) and self.has_run_prologue(lane)

    def has_resources(self, lane: Lane) -> bool:
        resources = lane.group.resources
        return resources is None or count_concurrent_tasks(resources, self.info, self.remaining_time) > 0

    def has_environment(self, lane: Lane) -> bool:
        matches = lane.environment_matches.get(self.environment)
        if matches is None:
            matches = lane.environment_matches[self.environment] = not self.find_mismatches(lane)
        return matches

    def has_run_prologue(self, lane: Lane) -> bool:
        return lane.group.prologue_id in ("", self.info.prologue_id)
