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
    """One user's calls of one group. `queued` holds those whose task is QUEUED, oldest first."""

    user: str
    group: EncodedGroup
    queued: "OrderedDict[Waiter, None]" = msgspec.field(default_factory=OrderedDict)
    batches: "set[Batch]" = set()
    environment_matches: dict[frozenset[tuple[str, str]], bool] = {}


class Batch(msgspec.Struct, eq=False):
    """The unanswered calls of one CallBatch."""

    client: Hashable
    id: int
    lane: Lane
    gc_epoch: int
    waiters: "dict[Waiter, None]" = {}
    running_count: int = 0


class Waiter(msgspec.Struct, eq=False, gc=False):
    """One unanswered call. Answering it removes every reference to it, so no cycle outlives it."""

    batch: Batch
    index: int
    call: Call
    task: "Task"


class Task(msgspec.Struct, eq=False, gc=False):
    """The merged calls of one key. `owner` is the waiter whose group and view the claimant received."""

    id: TaskId
    waiters: tuple[Waiter, ...] = ()
    state: TaskState = TaskState.CHECKING
    claimant: "WorkerRecord | None" = None
    owner: Waiter | None = None
    failure_count: int = 0
    crash_count: int = 0
    lost_worker_count: int = 0


class WorkerRecord(msgspec.Struct, eq=False):
    """A registered worker. `silent_time` is the time since its last message, while it has claims."""

    peer: Hashable
    info: WorkerInfo
    environment: frozenset[tuple[str, str]]
    claims: dict[TaskId, Task] = {}
    silent_time: float = 0.0

    def accepts_user(self, user: str) -> bool:
        return self.info.owner in (None, user)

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
        return matches and self.accepts_user(lane.user)
