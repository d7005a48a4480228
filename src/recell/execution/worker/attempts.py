"""The state machine of the attempts that a worker holds, from their lease until their report."""

import enum
from collections.abc import Hashable, Iterable, Mapping

import msgspec

from recell.execution.messages import Call, Usage
from recell.execution.protocol import Lease, Stall, TaskId
from recell.execution.worker.attempt_lock import AttemptLock
from recell.execution.worker.update_markers import UpdateMarker

# An attempt waits this long for its withdrawn call: a client resubmits a whole batch when one key moves.
RESUBMISSION_TIMEOUT = 5.0


class AttemptState(enum.Enum):
    LEASED = enum.auto()
    """It waits for its turn or runs, and has had no effect that another attempt could repeat."""
    RACING = enum.auto()
    """As LEASED, but it or another attempt has stalled, so its queue may have leased the task twice."""
    SOLE = enum.auto()
    """It uses the network or is about to take its lock, so its task must get no second attempt."""
    EXCLUSIVE = enum.auto()
    """It runs under the AttemptLock of its call, so it may change real files and submit tasks."""
    FOLLOWING = enum.auto()
    """Another attempt has that lock. This one has no process, and keeps its claim to report that outcome."""
    REPORTING = enum.auto()
    """It has an outcome, which its queue has not yet confirmed."""


_REPEATABLE_STATES = (AttemptState.LEASED, AttemptState.RACING)


class AttemptRecord(msgspec.Struct, eq=False, gc=False):
    """One attempt of `call`, claimed at `queue`. If it `is_proxied`, that is not the primary of its key.

    If its claim has moved, the client has until `resubmission_deadline` to submit the call there.
    If it `is_regranted`, a queue has leased the task to this worker again since the attempt began.
    The `committing_proxy` has its result, and so needs no heartbeat for it.
    `lock` and `marker` are its handles in the index, once it needs them. The table never uses them.
    """

    call: Call
    group_name: str
    queue: Hashable
    is_proxied: bool
    state: AttemptState = AttemptState.LEASED
    resubmission_deadline: float = 0.0
    is_regranted: bool = False
    committing_proxy: Hashable | None = None
    lock: AttemptLock | None = None
    marker: UpdateMarker | None = None
    usage: Usage | None = None  # It is reported with the outcome.

    @property
    def may_have_rival(self) -> bool:
        """Whether another attempt of the call may exist."""
        return bool(self.resubmission_deadline) or self.call.is_resubmitted


class Release(msgspec.Struct):
    """Tell `queue` that this worker will not finish `task_ids`."""

    queue: Hashable
    task_ids: list[TaskId]


class Reclaim(msgspec.Struct):
    """Tell `queue` that this worker holds attempts of `calls`."""

    queue: Hashable
    calls: dict[TaskId, Call]


class Revoke(msgspec.Struct):
    """Remove `task_ids` from their leases, and kill the process that runs one."""

    task_ids: set[TaskId]


class ReportStall(msgspec.Struct):
    queue: Hashable
    stall: Stall


Instruction = Release | Reclaim | Revoke | ReportStall


class AttemptTable:
    """Each method applies one event, and returns the instructions that follow from it, in order.

    An event for a task that is not in `records` is ignored, because a revocation can precede any other.
    """

    def __init__(self) -> None:
        self.records: dict[TaskId, AttemptRecord] = {}

    def is_repeatable(self, task_id: TaskId) -> bool:
        """Return whether `task_id` has an unfinished attempt without any effect outside its process."""
        return task_id in self.records and self.records[task_id].state in _REPEATABLE_STATES

    def is_racing(self, task_id: TaskId) -> bool:
        return task_id in self.records and self.records[task_id].state is AttemptState.RACING

    def add_lease(self, lease: Lease, queue: Hashable) -> None:
        """Add an attempt for each task of `lease`, and remove from it the tasks that already have one."""
        if held_ids := self.records.keys() & lease.task_ids:
            for record in map(self.records.__getitem__, held_ids):
                record.queue, record.is_proxied, record.is_regranted = queue, lease.is_proxied, True
            lease.remove_tasks(held_ids)
        state = AttemptState.RACING if lease.is_second_attempt else AttemptState.LEASED
        for task_id, call in zip(lease.task_ids, lease.calls, strict=True):
            self.records[task_id] = AttemptRecord(call, lease.group_name, queue, lease.is_proxied, state)

    def release_attempts(self, task_ids: Iterable[TaskId]) -> list[Instruction]:
        """End attempts that have no outcome. One that is FOLLOWING ends only with `stop_following`."""
        records = self._select_records(task_ids)
        return self._remove_records(
            {task_id: record for task_id, record in records if record.state is not AttemptState.FOLLOWING}
        )

    def move_claims(self, queues: Mapping[TaskId, Hashable], now: float) -> list[Instruction]:
        """Claim each task at its item of `queues`, the present primary of its key."""
        moves: dict[Hashable, dict[TaskId, AttemptRecord]] = {}
        for task_id, record in self._select_records(queues):
            if not record.is_proxied and record.queue is not queues[task_id]:
                moves.setdefault(queues[task_id], {})[task_id] = record
        instructions: list[Instruction] = []
        for queue, records in moves.items():
            instructions += _create_releases(records)
            instructions.append(Reclaim(queue, {task_id: item.call for task_id, item in records.items()}))
            for record in records.values():
                record.queue, record.is_regranted = queue, False
                record.resubmission_deadline = now + RESUBMISSION_TIMEOUT
        return instructions

    def leave_proxy(self, task_ids: Iterable[TaskId]) -> None:
        """Record that the proxy of `task_ids` has failed, so that their claims may move."""
        for _, record in self._select_records(task_ids):
            record.is_proxied = False

    def record_stall(self, stall: Stall) -> list[Instruction]:
        if not self.is_repeatable(stall.task_id):
            return []
        record = self.records[stall.task_id]
        record.state = AttemptState.RACING
        return [ReportStall(record.queue, stall)]

    def start_effect(self, task_id: TaskId) -> bool:
        """Return whether the attempt must win its race before it has an effect outside its process."""
        if not self.is_repeatable(task_id):
            return False
        record = self.records[task_id]
        is_racing, record.state = record.state is AttemptState.RACING, AttemptState.SOLE
        return is_racing

    def grant_lock(self, task_id: TaskId) -> None:
        if (record := self.records.get(task_id)) and record.state is AttemptState.SOLE:
            record.state = AttemptState.EXCLUSIVE

    def start_following(self, task_id: TaskId) -> list[Instruction]:
        """A process that waited for the lock would occupy a slot, which the lock's holder may need."""
        if record := self.records.get(task_id):
            record.state = AttemptState.FOLLOWING
        return [Revoke({task_id})]

    def stop_following(self, task_id: TaskId, record: AttemptRecord) -> list[Instruction]:
        """End the attempt `record`, unless it has been reported. The task may have a later one by now."""
        return self._remove_records({task_id: record}) if self.records.get(task_id) is record else []

    def start_report(self, task_ids: Iterable[TaskId]) -> set[TaskId]:
        """Return the attempts that must win their races before their outcomes are sent."""
        racing_ids = set()
        for task_id, record in self._select_records(task_ids):
            if record.state is AttemptState.RACING:
                racing_ids.add(task_id)
            if record.state is not AttemptState.FOLLOWING:
                record.state = AttemptState.REPORTING
        return racing_ids

    def set_committing_proxy(self, task_ids: Iterable[TaskId], proxy: Hashable | None) -> None:
        for _, record in self._select_records(task_ids):
            record.committing_proxy = proxy

    def confirm_report(self, task_ids: Iterable[TaskId], queue: Hashable) -> list[Instruction]:
        """End the attempts whose outcomes `queue` has accepted.

        Meanwhile a claim may have moved to a new primary, or a queue may have leased an unsaved task to
        this worker again. Calls would wait behind those claims, so they are released.
        """
        renewed: dict[TaskId, AttemptRecord] = {}
        for task_id in task_ids:
            record = self.records.pop(task_id, None)
            if record and (record.is_regranted or record.queue is not queue):
                renewed[task_id] = record
        return _create_releases(renewed)

    def _select_records(self, task_ids: Iterable[TaskId]) -> list[tuple[TaskId, AttemptRecord]]:
        return [(task_id, record) for task_id in task_ids if (record := self.records.get(task_id))]

    def _remove_records(self, records: dict[TaskId, AttemptRecord]) -> list[Instruction]:
        for task_id in records:
            del self.records[task_id]
        return _create_releases(records)


def _create_releases(records: dict[TaskId, AttemptRecord]) -> list[Instruction]:
    task_ids: dict[Hashable, list[TaskId]] = {}
    for task_id, record in records.items():
        task_ids.setdefault(record.queue, []).append(task_id)
    return [Release(*item) for item in task_ids.items()]
