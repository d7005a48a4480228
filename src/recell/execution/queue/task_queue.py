"""The state machine that merges calls into tasks and tracks the workers' claims on them."""

import random
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Sequence

from recell.execution.messages import Failed, Failure, InputMissing, Outcomes, Saved, Volatile
from recell.execution.protocol import (
    CLAIM_TIMEOUT,
    CallBatch,
    Completion,
    EncodedGroup,
    Grant,
    GroupId,
    Lease,
    PullRequest,
    QueueFullError,
    TaskFailure,
    TaskId,
    VolatileResult,
    WorkerInfo,
)
from recell.execution.queue.fair_share import FairShare
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.records import Batch, Lane, Task, TaskState, Waiter, WorkerRecord
from recell.execution.queue.task_costs import TaskCosts
from recell.execution.queue.workers import WorkerRegistry
from recell.formats.entry import DIGEST_ONLY, Entry

MAX_CALL_COUNT = 500_000
MAX_INLINE_GROUP_SIZE = 32 * 1024
MAX_CRASH_COUNT = 3
MAX_LOST_WORKER_COUNT = 5
# A task that was on this many lost workers is leased alone, so that it cannot fail its neighbours.
ISOLATION_LOST_WORKER_COUNT = 2

_CHECKING, _QUEUED, _CLAIMED, _FINISHED = TaskState


class TaskQueue:
    """Each method applies one event, and leaves the resulting instructions for `take_outbox`.

    A task is registered before its index lookup starts and removed after its entry commits, so a call
    always finds the task or the entry. Claims only avoid duplicate work: the index decides every result.
    """

    def __init__(
        self, generator: random.Random, is_home: Callable[[str], bool], max_call_count: int = MAX_CALL_COUNT
    ) -> None:
        self.tasks: dict[TaskId, Task] = {}
        self.lanes = FairShare()
        self.workers = WorkerRegistry(generator, is_home)
        self.costs = TaskCosts()
        self.counters: Counter[str] = Counter()
        self._generator = generator
        self._max_call_count = max_call_count
        self._call_count = 0
        self._batches: dict[Hashable, dict[int, Batch]] = {}
        # A claim alone causes no message: these batches get their `running_count` at the next tick.
        self._started_batches: dict[Batch, None] = {}
        self._queue_count = 1
        self._outbox = Outbox()

    def take_outbox(self) -> Outbox:
        outbox, self._outbox = self._outbox, Outbox()
        self.counters["wakes_total"] += len(outbox.wakes)
        for batch, update in outbox.updates.items():
            update.running_count = batch.running_count
            self._started_batches.pop(batch, None)
        return outbox

    # Clients

    def add_client(self, client: Hashable) -> bool:
        """Return whether `client` is new."""
        is_new = client not in self._batches
        self._batches.setdefault(client, {})
        return is_new

    def submit_batch(
        self,
        client: Hashable,
        user: str,
        group: EncodedGroup,
        request: CallBatch,
        gc_epoch: int,
        is_nested: bool = False,
    ) -> None:
        """Raises QueueFullError if the queue is full and `user` holds more than 1% of it."""
        if not request.calls or request.id in self._batches[client]:
            return
        self._check_capacity(user)
        batch = Batch(client, request.id, self.lanes.open_lane(user, group, is_nested), gc_epoch)
        batch.lane.batches.add(batch)
        self._batches[client][batch.id] = batch
        self._call_count += len(request.calls)
        self.counters["calls_total"] += len(request.calls)
        tasks, lookups = self.tasks, self._outbox.lookups
        for index, call in zip(request.indexes, request.calls, strict=True):
            task_id = call.key if group.cache else self._create_unique_id(call.key)
            task = tasks.get(task_id)
            if task is None:
                task = tasks[task_id] = Task(task_id)
                lookups.append(task)
            else:
                self.counters["merged_calls_total"] += 1
            waiter = Waiter(batch, index, call, task)
            task.waiters += (waiter,)
            batch.waiters[waiter] = None
            if task.state is _QUEUED:
                batch.lane.queued[waiter] = None
            elif task.state is _CLAIMED:
                batch.running_count += 1

    def cancel_batches(self, client: Hashable, batch_ids: Iterable[int], *, interrupt: bool) -> None:
        """Withdraw calls. A claimed task that loses its last waiter is revoked only if `interrupt`."""
        for batch_id in batch_ids:
            batch = self._batches.get(client, {}).get(batch_id)
            for waiter in list(batch.waiters) if batch else ():
                task = waiter.task
                self._remove_waiter(waiter)
                if not task.waiters and (interrupt or task.state is not _CLAIMED):
                    self._revoke_claim(task)
                    self._finish_task(task)

    def remove_client(self, client: Hashable) -> None:
        """Handle a disconnect. The client's running tasks finish, and the next run reuses them."""
        self.cancel_batches(client, list(self._batches.get(client, ())), interrupt=False)
        self._batches.pop(client, None)

    # The index

    def finish_lookup(self, tasks: Sequence[Task], entry_lists: Sequence[list[Entry]], gc_epoch: int) -> None:
        """Answer the calls that the index satisfies, and queue the rest. It stamped them with `gc_epoch`."""
        queued_counts: dict[Lane, int] = {}
        for task, entries in zip(tasks, entry_lists, strict=True):
            if task.state is not _CHECKING:
                continue
            if entries and not self._answer_from_index(task, entries, gc_epoch):
                continue
            task.state = _QUEUED
            for waiter in task.waiters:
                lane = waiter.batch.lane
                lane.queued[waiter] = None
                queued_counts[lane] = queued_counts.get(lane, 0) + 1
        for lane, count in queued_counts.items():
            self._wake_workers(lane, self._count_leases(lane, count))

    def reject_tasks(self, tasks: Iterable[Task], error: bytes) -> None:
        """Handle a failed lookup: drop every batch that waits for `tasks`, so that its client resubmits."""
        for batch in {waiter.batch: None for task in tasks for waiter in task.waiters}:
            self.cancel_batches(batch.client, [batch.id], interrupt=False)
            self._outbox.get_update(batch).error = error

    def get_gc_epoch(self, task_ids: Iterable[TaskId]) -> int:
        """Return the highest GC epoch among the calls that wait for `task_ids`."""
        tasks = filter(None, map(self.tasks.get, task_ids))
        return max({waiter.batch.gc_epoch for task in tasks for waiter in task.waiters}, default=0)

    # Workers

    def add_worker(self, peer: Hashable, info: WorkerInfo) -> None:
        """Register `peer`, or update its environment."""
        self.workers.add(peer, info)

    def remove_worker(self, peer: Hashable) -> None:
        worker = self.workers.get(peer)
        if worker is None:
            return
        self.workers.remove(worker)
        self.counters["lost_claims_total"] += len(worker.claims)
        for task in list(worker.claims.values()):
            task.lost_worker_count += 1
            if task.owner is not None and task.lost_worker_count >= MAX_LOST_WORKER_COUNT:
                message = (
                    f"Task {task.owner.batch.lane.group.name} was running on {task.lost_worker_count} "
                    f"workers when they were lost, most recently {worker.info.node_id}"
                )
                self._deliver_failure(task.owner, Failure(message))
            self._restart_task(task)

    def record_heartbeat(self, peer: Hashable) -> None:
        if worker := self.workers.get(peer):
            worker.silent_time = 0.0

    def grant_leases(self, peer: Hashable, request: PullRequest) -> Grant:
        worker = self.workers.get(peer)
        if worker is None:
            return Grant([], has_more=False)
        worker.silent_time = 0.0
        self._queue_count = request.queue_count
        self.workers.unpark_worker(worker)
        leases: list[Lease] = []
        while (lane := self.lanes.find_lane(worker)) and len(leases) < request.lease_count:
            leases.append(self._create_lease(lane, worker))
        if lane is None:
            self.workers.park_worker(worker)
        else:
            self._wake_workers(
                lane, self._count_leases(lane, len(lane.queued)) - len(self.workers.pending_wakes)
            )
        return Grant(leases, has_more=lane is not None)

    def decline_wake(self, peer: Hashable) -> None:
        """Wake two workers instead of the busy `peer`, so that the search for an idle one widens."""
        if worker := self.workers.get(peer):
            self.workers.pending_wakes.discard(worker)
            if lane := self.lanes.find_lane(worker):
                self._wake_workers(lane, 2)

    def release_claims(self, peer: Hashable, task_ids: Iterable[TaskId]) -> None:
        """Take back tasks that `peer` will not finish. This costs them no attempt.

        Their lease may have been too long, so their group is leased task by task until its next report.
        """
        for task_id in task_ids:
            if task := self._get_claim(peer, task_id):
                self.counters["released_claims_total"] += 1
                if task.owner:
                    self.costs.discard_cost(task.owner.batch.lane.group.id)
                self._restart_task(task)

    def reclaim_tasks(self, peer: Hashable, task_ids: Iterable[TaskId]) -> None:
        """Record that `peer` is running tasks that it claimed before a failover or a reconnect."""
        worker = self.workers.get(peer)
        if worker is None:
            return
        for task_id in task_ids:
            task = self.tasks.setdefault(task_id, Task(task_id))
            if task.state is not _CLAIMED:
                self._claim_task(task, worker, owner=None)

    def select_awaited(self, peer: Hashable, task_ids: Iterable[TaskId]) -> list[TaskId]:
        """Return the tasks that `peer` still claims on behalf of a call that still waits."""
        return [task_id for task_id in task_ids if (task := self._get_claim(peer, task_id)) and task.owner]

    def complete_tasks(
        self, peer: Hashable, completion: Completion, entry_lists: Sequence[list[Entry]]
    ) -> None:
        """Deliver outcomes. `entry_lists` are the committed entries of `completion.results`.

        A committed entry counts whoever computed it. Any other outcome counts only from the claimant.
        """
        worker = self.workers.get(peer)
        self.counters["saved_tasks_total"] += len(entry_lists)
        task_count = len(completion.results) + len(completion.volatile) + len(completion.failures)
        if completion.task_cost > 0 and task_count:
            self.costs.record_cost(completion.group_id, completion.task_cost, task_count)
        for result, entries in zip(completion.results, entry_lists, strict=True):
            if (task := self.tasks.get(result.task_id)) is not None:
                if task.claimant is not worker:
                    self._revoke_claim(task)
                self._deliver_entries(task, completion.group_id, entries)
        for volatile in completion.volatile:
            if task := self._get_claim(peer, volatile.task_id):
                if owner := task.owner:
                    self._deliver_volatile(owner, volatile)
                self._split_task(task)
        for failure in completion.failures:
            if task := self._get_claim(peer, failure.task_id):
                self._record_failure(task, failure)
        for missing in completion.missing_inputs:
            if task := self._get_claim(peer, missing.task_id):
                if owner := task.owner:
                    self._answer_waiter(owner).input_missing.append(
                        InputMissing(owner.index, missing.digests)
                    )
                self._restart_task(task)

    # Time

    def advance_time(self, elapsed: float) -> None:
        """Report started calls, expire the claims of silent workers, and replace unanswered wake-ups."""
        self.lanes.advance_time(elapsed)
        for batch in self._started_batches:
            self._outbox.get_update(batch)
        for worker in [worker for worker in self.workers if worker.claims]:
            worker.silent_time += elapsed
            if worker.silent_time > CLAIM_TIMEOUT:
                self.remove_worker(worker.peer)
                self._outbox.expired_workers.append(worker.peer)
        self.workers.pending_wakes.clear()
        for lane in self.lanes:
            if lane.queued:
                self._wake_workers(lane, self._count_leases(lane, len(lane.queued)))

    def report_blockages(self) -> None:
        """Tell the clients whose calls no connected worker can run."""
        for lane in self.lanes:
            if lane.queued and (blockage := self.workers.explain_blockage(lane)):
                for batch in lane.batches:
                    update = self._outbox.get_update(batch)
                    update.blocked_reason, update.has_environment_mismatch = blockage

    # Transitions

    def _get_lease_size(self, lane: Lane) -> int:
        even_share = -(-len(lane.queued) * self._queue_count // max(self.workers.slot_count, 1))
        return self.costs.get_lease_size(lane.group.id, even_share)

    def _count_leases(self, lane: Lane, task_count: int) -> int:
        return -(-task_count // self._get_lease_size(lane))

    def _wake_workers(self, lane: Lane, count: int) -> None:
        self._outbox.wakes += self.workers.wake_workers(lane, count)

    def _create_lease(self, lane: Lane, worker: WorkerRecord) -> Lease:
        group, size = lane.group, self._get_lease_size(lane)
        lease = Lease(group.id, group.data if len(group.data) <= MAX_INLINE_GROUP_SIZE else b"", 0, [], [])
        while lane.queued and len(lease.calls) < size:
            waiter = next(iter(lane.queued))
            if waiter.task.lost_worker_count >= ISOLATION_LOST_WORKER_COUNT:
                if lease.calls:
                    break
                size = 1
            self._claim_task(waiter.task, worker, waiter)
            lease.task_ids.append(waiter.task.id)
            lease.calls.append(waiter.call)
            if waiter.batch.gc_epoch > lease.gc_epoch:
                lease.gc_epoch = waiter.batch.gc_epoch
        self.lanes.record_lease(lane)
        self.counters["leases_total"] += 1
        self.counters["claims_total"] += len(lease.calls)
        return lease

    def _claim_task(self, task: Task, worker: WorkerRecord, owner: Waiter | None) -> None:
        for waiter in task.waiters:
            batch = waiter.batch
            batch.lane.queued.pop(waiter, None)
            batch.running_count += 1
            self._started_batches[batch] = None
        task.state, task.claimant, task.owner = _CLAIMED, worker, owner
        worker.claims[task.id] = task

    def _drop_claim(self, task: Task) -> None:
        if task.claimant is not None:
            del task.claimant.claims[task.id]
            task.claimant = task.owner = None
            for waiter in task.waiters:
                waiter.batch.running_count -= 1

    def _revoke_claim(self, task: Task) -> None:
        if task.claimant is not None:
            self._outbox.revocations.setdefault(task.claimant.peer, []).append(task.id)

    def _restart_task(self, task: Task) -> None:
        if not task.waiters:
            self._finish_task(task)
            return
        self._drop_claim(task)
        task.state = _CHECKING
        self._outbox.lookups.append(task)

    def _finish_task(self, task: Task) -> None:
        self._drop_claim(task)
        task.state = _FINISHED
        del self.tasks[task.id]

    def _split_task(self, task: Task) -> None:
        """Give each waiter of a volatile task an execution of its own."""
        self._finish_task(task)
        waiters, task.waiters = task.waiters, ()
        for waiter in waiters:
            waiter.task = Task(self._create_unique_id(waiter.call.key), (waiter,))
            waiter.task.lost_worker_count = task.lost_worker_count
            self.tasks[waiter.task.id] = waiter.task
            self._outbox.lookups.append(waiter.task)

    def _record_failure(self, task: Task, failure: TaskFailure) -> None:
        self.counters["failed_attempts_total"] += 1
        if task.owner is not None:
            attempt_limit = task.owner.batch.lane.group.retries + 1
            if failure.crashed:
                task.crash_count += 1
                is_final = task.crash_count >= max(attempt_limit, MAX_CRASH_COUNT)
            else:
                task.failure_count += 1
                is_final = task.failure_count >= attempt_limit
            if is_final or not failure.can_retry:
                self._deliver_failure(task.owner, failure.failure)
        self._restart_task(task)

    # Outcomes

    def _answer_from_index(self, task: Task, entries: list[Entry], gc_epoch: int) -> bool:
        """Answer the waiters that have not rejected all of `entries`. Return whether `task` must run."""
        if any(waiter.batch.gc_epoch > gc_epoch for waiter in task.waiters):
            self._restart_task(task)
            return False
        variants = {entry.variant for entry in entries if not entry.flags & DIGEST_ONLY}
        for waiter in task.waiters:
            if task.id == waiter.call.key and not variants.issubset(waiter.call.rejected_variants):
                self._answer_waiter(waiter).saved.append(Saved(waiter.index, entries))
        if not task.waiters:
            self._finish_task(task)
        return bool(task.waiters)

    def _deliver_entries(self, task: Task, group_id: GroupId, entries: list[Entry]) -> None:
        is_attributed = False
        for waiter in task.waiters:
            executed = not is_attributed and waiter.batch.lane.group.id == group_id
            is_attributed |= executed
            self._answer_waiter(waiter).saved.append(Saved(waiter.index, entries, executed))
        self._finish_task(task)

    def _deliver_volatile(self, owner: Waiter, result: VolatileResult) -> None:
        if result.has_modified_in_place:
            update = self._outbox.get_update(owner.batch)
            update.modified_in_place[owner.index] = owner.task.lost_worker_count > 0
        self._answer_waiter(owner).volatile.append(Volatile(owner.index, result.entry, result.reasons))

    def _deliver_failure(self, owner: Waiter, failure: Failure) -> None:
        """Fail the calls that share the group of `owner`. In another view the task may succeed."""
        task = owner.task
        for waiter in task.waiters:
            if waiter.batch.lane.group.id == owner.batch.lane.group.id:
                self._answer_waiter(waiter).failed.append(Failed(waiter.index, failure))
        task.failure_count = task.crash_count = 0

    def _answer_waiter(self, waiter: Waiter) -> Outcomes:
        """Remove `waiter`, and return the batch of outcomes to which the caller adds its outcome."""
        self._remove_waiter(waiter)
        return self._outbox.get_update(waiter.batch).outcomes

    def _remove_waiter(self, waiter: Waiter) -> None:
        task, batch = waiter.task, waiter.batch
        position = task.waiters.index(waiter)
        task.waiters = task.waiters[:position] + task.waiters[position + 1 :]
        if task.state is _CLAIMED:
            batch.running_count -= 1
            if task.owner is waiter:
                task.owner = None
        else:
            batch.lane.queued.pop(waiter, None)
        self._call_count -= 1
        del batch.waiters[waiter]
        if not batch.waiters:
            del self._batches[batch.client][batch.id]
            batch.lane.batches.remove(batch)
            if not batch.lane.batches:
                self.lanes.close_lane(batch.lane)

    def _get_claim(self, peer: Hashable, task_id: TaskId) -> Task | None:
        worker = self.workers.get(peer)
        return worker.claims.get(task_id) if worker else None

    def _create_unique_id(self, key: bytes) -> TaskId:
        return key + self._generator.randbytes(8)

    def _check_capacity(self, user: str) -> None:
        if self._call_count < self._max_call_count:
            return
        held_count = sum(
            len(batch.waiters) for lane in self.lanes if lane.user == user for batch in lane.batches
        )
        if held_count > self._max_call_count // 100:
            raise QueueFullError(
                f"The task queue holds {self._call_count} calls, {held_count} of them from {user}"
            )
