"""The unfinished tasks of a queue, kept in sets so that one step moves a whole batch or lease."""

import itertools
from collections.abc import Hashable, Iterable, Sequence

from msgspec.structs import replace

from recell.execution.messages import Call
from recell.execution.protocol import TaskId
from recell.execution.queue.fair_share import FairShare
from recell.execution.queue.records import Batch, TaskSet, TaskState, Waiter, WorkerRecord


class TaskTable:
    """Keeps the tasks consistent with the lanes' queues, the batches' counts and the workers' claims."""

    def __init__(self) -> None:
        self.sets: dict[TaskId, TaskSet] = {}
        self.lanes = FairShare()
        self.batches: dict[Hashable, dict[int, Batch]] = {}
        """By client and id."""
        self.started_batches: dict[Batch, None] = {}
        """Those with claims that their client has not heard of. A claim alone causes no message."""
        self.call_count = self.queued_count = 0

    def add_batch(self, batch: Batch) -> None:
        """It stays until its last waiter is removed."""
        batch.lane.batches[batch] = None
        self.batches[batch.client][batch.id] = batch

    def create_tasks(self, task_ids: Iterable[TaskId]) -> TaskSet:
        """Add those of `task_ids` that are absent, and return their set, which may be empty."""
        tasks = TaskSet(dict.fromkeys(itertools.filterfalse(self.sets.__contains__, task_ids)))
        self.sets.update(dict.fromkeys(tasks.ids, tasks))
        return tasks

    def find_sets(self, task_ids: Iterable[TaskId]) -> list[TaskSet]:
        """Return the sets that hold any of `task_ids`."""
        return list(filter(None, dict.fromkeys(map(self.sets.get, task_ids))))

    def list_calls(self, task_ids: Iterable[TaskId]) -> list[Call]:
        """Return the calls that wait for the sets that hold any of `task_ids`."""
        waiters = [waiter for tasks in self.find_sets(task_ids) for waiter in tasks.waiters]
        return [call for waiter in waiters for call in waiter.calls.values()]

    def select_tasks(self, task_ids: Iterable[TaskId]) -> list[TaskSet]:
        """Return sets that hold exactly the present ones of `task_ids`, after splitting off other tasks."""
        selections: dict[TaskSet, dict[TaskId, None]] = {}
        for tasks, ids in itertools.groupby(task_ids, self.sets.get):
            if tasks is not None:
                selections.setdefault(tasks, {}).update(dict.fromkeys(ids))
        return [self._split_tasks(tasks, ids) for tasks, ids in selections.items()]

    def split_waiter(self, waiter: Waiter, task_ids: Sequence[TaskId]) -> Waiter:
        """Return a waiter for just the calls of `waiter` that have `task_ids`."""
        if len(waiter.calls) == len(task_ids):
            return waiter
        part = self._split_tasks(waiter.tasks, dict.fromkeys(task_ids))
        return dict(zip(waiter.tasks.waiters, part.waiters, strict=True))[waiter]

    def set_state(self, tasks: TaskSet, state: TaskState, claimant: WorkerRecord | None = None) -> None:
        """CLAIMED requires `claimant`, and FINISHED removes the tasks."""
        for waiter in tasks.waiters:
            self._uncount_calls(waiter)
            waiter.precedes_attempt, waiter.wait_time = False, 0.0
        if tasks.claimant is not None:
            del tasks.claimant.claims[tasks]
        tasks.state, tasks.claimant = state, claimant
        tasks.owner = tasks.owner_call_ids = tasks.lookup = tasks.timeout = tasks.charge = None
        if claimant is not None:
            claimant.claims[tasks] = None
        for waiter in tasks.waiters:
            self._count_calls(waiter)
        if state is TaskState.FINISHED:
            sets = self.sets
            for task_id in tasks.ids:
                del sets[task_id]

    def transfer_claim(self, tasks: TaskSet, claimant: WorkerRecord) -> None:
        """Give the CLAIMED `tasks` to `claimant`, whose attempt is for the same calls."""
        assert tasks.claimant is not None
        del tasks.claimant.claims[tasks]
        tasks.claimant = claimant
        claimant.claims[tasks] = None

    def add_waiter(self, batch: Batch, tasks: TaskSet, calls: dict[TaskId, Call]) -> None:
        if not batch.call_ids:
            batch.assign_positions(list(calls.values()))
        self.call_count += len(calls)
        self._count_calls(_link_waiter(batch, tasks, calls))
        tasks.restore_owner()

    def remove_waiter(self, waiter: Waiter) -> None:
        self.call_count -= len(waiter.calls)
        self._uncount_calls(waiter)
        del waiter.tasks.waiters[waiter], waiter.batch.waiters[waiter]
        waiter.tasks.parent_attempt_id = waiter.batch.parent_attempt_id
        if waiter.tasks.owner is waiter:
            waiter.tasks.owner = None
            waiter.tasks.owner_call_ids = {task_id: call.id for task_id, call in waiter.calls.items()}
        if not (batch := waiter.batch).waiters:
            del self.batches[batch.client][batch.id]
            self.started_batches.pop(batch, None)
            del batch.lane.batches[batch]
            if not batch.lane.batches:
                self.lanes.close_lane(batch.lane)

    def _split_tasks(self, tasks: TaskSet, ids: dict[TaskId, None]) -> TaskSet:
        """Return a set of just `ids`, which are all in `tasks`."""
        if len(ids) == len(tasks.ids):
            return tasks
        part = replace(tasks, ids=ids, waiters={})
        self.sets.update(dict.fromkeys(ids, part))
        for task_id in ids:
            del tasks.ids[task_id]
        if part.claimant is not None:
            part.claimant.claims[part] = None
        for waiter in tasks.waiters:
            moved = _link_waiter(waiter.batch, part, dict(zip(ids, map(waiter.calls.pop, ids), strict=True)))
            moved.precedes_attempt, moved.wait_time = waiter.precedes_attempt, waiter.wait_time
            if part.state is TaskState.QUEUED:
                waiter.batch.lane.get_backlog(part).waiters[moved] = None
            if tasks.owner is waiter:
                part.owner = moved
        return part

    def _count_calls(self, waiter: Waiter) -> None:
        if waiter.tasks.state is TaskState.QUEUED:
            waiter.batch.lane.enqueue_calls(waiter)
            self.queued_count += len(waiter.calls)
        elif waiter.tasks.state is TaskState.CLAIMED:
            waiter.batch.running_count += len(waiter.calls)
            self.started_batches[waiter.batch] = None

    def _uncount_calls(self, waiter: Waiter) -> None:
        if waiter.tasks.state is TaskState.QUEUED:
            waiter.batch.lane.dequeue_calls(waiter)
            self.queued_count -= len(waiter.calls)
        elif waiter.tasks.state is TaskState.CLAIMED:
            waiter.batch.running_count -= len(waiter.calls)


def _link_waiter(batch: Batch, tasks: TaskSet, calls: dict[TaskId, Call]) -> Waiter:
    waiter = Waiter(batch, tasks, calls)
    tasks.waiters[waiter] = batch.waiters[waiter] = None
    return waiter
