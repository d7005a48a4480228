"""The objects that a task queue links together. All compare and hash by identity."""

import enum
from collections import OrderedDict
from collections.abc import Hashable

import msgspec

from recell.execution.messages import Call
from recell.execution.protocol import EncodedGroup, TaskId, WorkerInfo


class TaskState(enum.Enum):
    CHECKING = enum.auto()
    """An index lookup is in progress. Every task starts here, and returns here before each new attempt."""
    QUEUED = enum.auto()
    CLAIMED = enum.auto()
    FINISHED = enum.auto()


class Lane(msgspec.Struct, eq=False):
    """One user's calls of one group: `submitted_count` so far, of which `queued_count` are QUEUED.

    `queued` holds the latter, oldest first.
    """

    user: str
    group: EncodedGroup
    queued: "OrderedDict[Waiter, None]" = msgspec.field(default_factory=OrderedDict)
    queued_count: int = 0
    submitted_count: int = 0
    batches: "set[Batch]" = set()
    environment_matches: dict[frozenset[tuple[str, str]], bool] = {}


class Batch(msgspec.Struct, eq=False):
    """The unanswered calls of one CallBatch."""

    client: Hashable
    id: int
    lane: Lane
    gc_epoch: int
    first_call_id: int
    waiters: "dict[Waiter, None]" = {}
    running_count: int = 0


class Waiter(msgspec.Struct, eq=False):
    """One unanswered call of `batch` for each task in `tasks`."""

    batch: Batch
    tasks: "TaskSet"
    calls: dict[TaskId, Call]

    def get_index(self, task_id: TaskId) -> int:
        """Return the index by which outcomes name the call of `task_id`."""
        return self.calls[task_id].id - self.batch.first_call_id


class Lookup(msgspec.Struct, eq=False):
    """A request to the index, which stamps the entries that it finds with `gc_epoch`.

    A task in `producers` that misses is offered to that worker.
    """

    task_ids: list[TaskId] = []
    gc_epoch: int = 0
    producers: dict[TaskId, str] = {}


class TaskSet(msgspec.Struct, eq=False):
    """Tasks that have the same history and whose calls are in the same batches.

    `lookup` is the only one that may end CHECKING, because an earlier one may have missed an entry.
    `owner` is the waiter whose group and view the claimant received. While a failover or a reconnect
    separates the claim from its calls, `owner_call_ids` identifies them.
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

    def restore_owner(self) -> None:
        if (call_ids := self.owner_call_ids) and self.owner is None:
            for waiter in self.waiters:
                if all(call.id == call_ids[task_id] for task_id, call in waiter.calls.items()):
                    self.owner = waiter

    def get_gc_epoch(self) -> int:
        return max((waiter.batch.gc_epoch for waiter in self.waiters), default=0)


class WorkerRecord(msgspec.Struct, eq=False):
    """A registered worker. `silent_time` is the time since its last message, while it has claims."""

    peer: Hashable
    info: WorkerInfo
    environment: frozenset[tuple[str, str]]
    claims: dict[TaskSet, None] = {}
    silent_time: float = 0.0

    def count_claims(self) -> int:
        return sum(len(tasks.ids) for tasks in self.claims)

    def accepts_submitter(self, lane: Lane) -> bool:
        if lane.group.worker_owner:
            return self.info.owner == lane.group.worker_owner
        return self.info.owner in (None, lane.user)

    def find_mismatches(self, lane: Lane) -> dict[str, str]:
        """Return this worker's version of each distribution that differs. "" means not installed."""
        installed = dict(self.environment)
        return {
            name: installed.get(name, "")
            for name, version in lane.group.environment.items()
            if installed.get(name, "") != version
        }

    def can_run(self, lane: Lane) -> bool:
        matches = lane.environment_matches.get(self.environment)
        if matches is None:
            matches = lane.environment_matches[self.environment] = not self.find_mismatches(lane)
        return matches and self.accepts_submitter(lane)
