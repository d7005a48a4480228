"""The state machine that merges calls into tasks and tracks the workers' claims on them."""

import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Sequence

from recell.execution.messages import Call, Failed, Failure, InputMissing, Outcomes, Saved, Volatile
from recell.execution.protocol import (
    CLAIM_TIMEOUT,
    MIN_LOCAL_INPUT_SIZE,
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
    get_unique_task_id,
)
from recell.execution.queue.fair_share import FairShare
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.records import Batch, Lane, Lookup, TaskSet, TaskState, Waiter, WorkerRecord
from recell.execution.queue.task_costs import TaskCosts
from recell.execution.queue.task_table import TaskTable
from recell.execution.queue.workers import WorkerRegistry
from recell.formats.content import get_size
from recell.formats.entry import DIGEST_ONLY, Entry

MAX_CALL_COUNT = 500_000
MAX_INLINE_GROUP_SIZE = 32 * 1024
PROBING_BACKLOG = 4  # Tasks per worker slot.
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
        self.table = TaskTable()
        self.lanes = FairShare()
        self.workers = WorkerRegistry(generator, is_home)
        self.costs = TaskCosts()
        self.counters: Counter[str] = Counter()
        self._max_call_count = max_call_count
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
        lane = self.lanes.open_lane(user, group, is_nested)
        batch = Batch(client, request.id, lane, gc_epoch, request.first_call_id)
        lane.batches.add(batch)
        self._batches[client][batch.id] = batch
        self.counters["calls_total"] += len(request.calls)
        calls = {call.key if group.cache else get_unique_task_id(call): call for call in request.calls}
        if len(calls) < len(request.calls):
            for duplicate in request.calls:
                if calls[duplicate.key] is not duplicate:
                    self._add_calls(batch, {duplicate.key: duplicate})
        self._add_calls(batch, calls)
        self._outbox.lookup.producers |= request.producers

    def cancel_batches(self, client: Hashable, batch_ids: Iterable[int], *, interrupt: bool) -> None:
        """Withdraw calls. A claimed task that loses its last waiter is revoked only if `interrupt`."""
        for batch_id in batch_ids:
            batch = self._batches.get(client, {}).get(batch_id)
            for waiter in list(batch.waiters) if batch else ():
                tasks = waiter.tasks
                self._remove_waiter(waiter)
                if not tasks.waiters and (interrupt or tasks.state is not _CLAIMED):
                    self._revoke_claims(tasks)
                    self.table.set_state(tasks, _FINISHED)

    def remove_client(self, client: Hashable) -> None:
        """Handle a disconnect. The client's running tasks finish, and the next run reuses them."""
        self.cancel_batches(client, list(self._batches.get(client, ())), interrupt=False)
        self._batches.pop(client, None)

    # The index

    def finish_lookup(self, lookup: Lookup, entry_lists: Sequence[list[Entry]]) -> None:
        """Answer the calls that the index satisfies, and queue the rest."""
        for task_id, entries in itertools.compress(
            zip(lookup.task_ids, entry_lists, strict=True), entry_lists
        ):
            for tasks in self.table.select_tasks([task_id]):
                if tasks.lookup is lookup:
                    self._answer_from_index(tasks, entries, lookup.gc_epoch)
        queued_counts: Counter[Lane] = Counter()
        for tasks in self.table.find_sets(lookup.task_ids):
            if tasks.lookup is lookup:
                self.table.set_state(tasks, _QUEUED)
                for waiter in tasks.waiters:
                    queued_counts[waiter.batch.lane] += len(tasks.ids)
        for task_id, node_id in lookup.producers.items():
            self._offer_task(task_id, node_id)
        for lane, count in queued_counts.items():
            lease_count = self._count_leases(lane, min(count, lane.queued_count))
            self._wake_workers(lane, lease_count, self._is_probing(lane))

    def fail_lookup(self, lookup: Lookup, error: bytes) -> None:
        """Drop every batch that waits for the tasks of `lookup`, so that its client resubmits."""
        task_sets = self.table.find_sets(lookup.task_ids)
        for batch in {waiter.batch: None for tasks in task_sets for waiter in tasks.waiters}:
            self.cancel_batches(batch.client, [batch.id], interrupt=False)
            self._outbox.get_update(batch).error = error

    def get_gc_epoch(self, task_ids: Iterable[TaskId]) -> int:
        """Return the highest GC epoch among the calls that wait for `task_ids`."""
        return max((tasks.get_gc_epoch() for tasks in self.table.find_sets(task_ids)), default=0)

    # Workers

    def add_worker(self, peer: Hashable, info: WorkerInfo) -> None:
        """Register `peer`, or update its environment."""
        self.workers.add(peer, info)

    def remove_worker(self, peer: Hashable) -> None:
        worker = self.workers.get(peer)
        if worker is None:
            return
        self.workers.remove(worker)
        self.counters["lost_claims_total"] += worker.count_claims()
        for tasks in list(worker.claims):
            tasks.lost_worker_count += 1
            if tasks.owner is not None and tasks.lost_worker_count >= MAX_LOST_WORKER_COUNT:
                message = (
                    f"Task {tasks.owner.batch.lane.group.name} was running on {tasks.lost_worker_count} "
                    f"workers when they were lost, most recently {worker.info.node_id}"
                )
                self._deliver_failure(tasks.owner, Failure(message))
            self._restart_tasks(tasks)

    def record_heartbeat(self, peer: Hashable) -> None:
        if worker := self.workers.get(peer):
            worker.silent_time = 0.0

    def grant_leases(self, peer: Hashable, request: PullRequest) -> Grant:
        worker = self.workers.get(peer)
        if worker is None:
            return Grant([], has_more=False)
        worker.silent_time = 0.0
        self._queue_count = max(request.queue_count, 1)
        self.workers.unpark_worker(worker)
        leases: list[Lease] = []
        while (lane := self.lanes.find_lane(worker)) and len(leases) < request.lease_count:
            leases.append(self._create_lease(lane, worker, self._get_lease_size(lane)))
        if lane is None:
            self.workers.park_worker(worker)
        elif not self._is_probing(lane):
            self._wake_workers(
                lane, self._count_leases(lane, lane.queued_count) - len(self.workers.pending_wakes)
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
        for tasks in self._select_claims(peer, task_ids):
            self.counters["released_claims_total"] += len(tasks.ids)
            if tasks.owner:
                self.costs.discard_cost(tasks.owner.batch.lane.group.id)
            self._restart_tasks(tasks)

    def reclaim_tasks(self, peer: Hashable, call_ids: dict[TaskId, int]) -> None:
        """Record that `peer` is running tasks that it claimed before a failover or a reconnect."""
        if worker := self.workers.get(peer):
            self.table.create_tasks(call_ids)
            for tasks in self.table.select_tasks(call_ids):
                if tasks.state is not _CLAIMED:
                    self._claim_tasks(tasks, worker, owner=None)
                    tasks.owner_call_ids = call_ids
                    tasks.restore_owner()

    def select_awaited(self, peer: Hashable, task_ids: Iterable[TaskId]) -> list[TaskId]:
        """Return the tasks that `peer` still claims on behalf of a call that still waits."""
        return [
            task_id for tasks in self._select_claims(peer, task_ids) if tasks.owner for task_id in tasks.ids
        ]

    def complete_tasks(
        self, peer: Hashable, completion: Completion, entry_lists: Sequence[list[Entry]]
    ) -> None:
        """Deliver outcomes. `entry_lists` are the committed entries of `completion.results`.

        A committed entry counts whoever computed it. Any other outcome counts only from the claimant.
        """
        worker = self.workers.get(peer)
        self.counters["saved_tasks_total"] += len(entry_lists)
        entries_by_id = dict(zip([result.task_id for result in completion.results], entry_lists, strict=True))
        for tasks in self.table.select_tasks(entries_by_id):
            if tasks.claimant is not worker:
                self._revoke_claims(tasks)
            self._deliver_entries(tasks, completion.group_id, entries_by_id)
        for volatile in completion.volatile:
            for tasks in self._select_claims(peer, [volatile.task_id]):
                self._finish_volatile(tasks, volatile)
        for failure in completion.failures:
            for tasks in self._select_claims(peer, [failure.task_id]):
                self._record_failure(tasks, failure)
        for missing in completion.missing_inputs:
            for tasks in self._select_claims(peer, [missing.task_id]):
                if owner := tasks.owner:
                    outcome = InputMissing(owner.get_index(missing.task_id), missing.digests)
                    self._answer_waiter(owner).input_missing.append(outcome)
                self._restart_tasks(tasks)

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
                self._wake_workers(lane, self._count_leases(lane, lane.queued_count))

    def report_blockages(self) -> None:
        """Tell the clients whose calls no connected worker can run."""
        for lane in self.lanes:
            if lane.queued and (blockage := self.workers.explain_blockage(lane)):
                for batch in lane.batches:
                    update = self._outbox.get_update(batch)
                    update.blocked_reason, update.has_environment_mismatch = blockage

    # Transitions

    def _get_slot_share(self) -> float:
        return max(self.workers.slot_count, 1) / self._queue_count

    def _is_probing(self, lane: Lane) -> bool:
        """Return whether `lane` is part of a large map of unknown cost.

        The other queues have parts of it too. Their home workers would only take more leases of one task.
        """
        return (
            lane.group.id not in self.costs and lane.queued_count > PROBING_BACKLOG * self._get_slot_share()
        )

    def _get_lease_size(self, lane: Lane) -> int:
        slot_count = self._get_slot_share()
        is_contended = self.table.queued_count - lane.queued_count >= slot_count
        return self.costs.get_lease_size(
            lane.group.id, math.ceil(lane.queued_count / slot_count), is_contended
        )

    def _count_leases(self, lane: Lane, task_count: int) -> int:
        return -(-task_count // self._get_lease_size(lane))

    def _wake_workers(self, lane: Lane, count: int, prefers_home: bool = False) -> None:
        self._outbox.wakes += self.workers.wake_workers(lane, count, prefers_home)

    def _offer_task(self, task_id: TaskId, node_id: str) -> None:
        """Lease a queued task to the worker that produced its input, unless it is another user's turn."""
        worker = self.workers.find_node(node_id)
        for tasks in self.table.select_tasks([task_id]):
            if worker and tasks.state is _QUEUED:
                waiter = next(iter(tasks.waiters))
                lane, next_lane = waiter.batch.lane, self.lanes.find_lane(worker)
                if worker.can_run(lane) and next_lane and next_lane.user == lane.user:
                    if not worker.claims:  # It sends heartbeats only while it has claims.
                        worker.silent_time = 0.0
                    lane.queued.move_to_end(waiter, last=False)
                    self._outbox.offers.append((worker.peer, self._create_lease(lane, worker, 1)))
                    self.counters["offers_total"] += 1

    def _create_lease(self, lane: Lane, worker: WorkerRecord, size: int) -> Lease:
        group = lane.group
        lease = Lease(group.id, group.data if len(group.data) <= MAX_INLINE_GROUP_SIZE else b"", 0, [], [])
        while lane.queued and len(lease.calls) < size:
            waiter = next(iter(lane.queued))
            if waiter.tasks.lost_worker_count >= ISOLATION_LOST_WORKER_COUNT:
                if lease.calls:
                    break
                size = 1
            owner = self.table.split_waiter(waiter, size - len(lease.calls))
            self._claim_tasks(owner.tasks, worker, owner)
            lease.task_ids += owner.calls
            lease.calls += owner.calls.values()
            lease.gc_epoch = max(lease.gc_epoch, owner.batch.gc_epoch)
        self.lanes.record_lease(lane)
        self.counters["leases_total"] += 1
        self.counters["claims_total"] += len(lease.calls)
        return lease

    def _add_calls(self, batch: Batch, calls: dict[TaskId, Call]) -> None:
        created = self.table.create_tasks(calls)
        if merged_count := len(calls) - len(created.ids):
            self.counters["merged_calls_total"] += merged_count
            for tasks in self.table.select_tasks(calls):
                self.table.add_waiter(batch, tasks, {task_id: calls[task_id] for task_id in tasks.ids})
        else:
            self.table.add_waiter(batch, created, calls)
        self._restart_tasks(created)

    def _claim_tasks(self, tasks: TaskSet, worker: WorkerRecord, owner: Waiter | None) -> None:
        self.table.set_state(tasks, _CLAIMED, worker)
        tasks.owner = owner
        for waiter in tasks.waiters:
            self._started_batches[waiter.batch] = None

    def _revoke_claims(self, tasks: TaskSet) -> None:
        if tasks.claimant is not None:
            self._outbox.revocations.setdefault(tasks.claimant.peer, []).extend(tasks.ids)

    def _restart_tasks(self, tasks: TaskSet) -> None:
        self.table.set_state(tasks, _CHECKING if tasks.waiters else _FINISHED)
        if tasks.waiters:
            tasks.lookup = lookup = self._outbox.lookup
            lookup.task_ids += tasks.ids
            lookup.gc_epoch = max(lookup.gc_epoch, tasks.get_gc_epoch())

    # Outcomes. A parameter named `task` is a set of one task.

    def _finish_volatile(self, task: TaskSet, result: VolatileResult) -> None:
        """Answer the owner, and give every other call an execution of its own."""
        if owner := task.owner:
            index = owner.get_index(result.task_id)
            self._answer_waiter(owner).volatile.append(Volatile(index, result.entry, result.reasons))
        self.table.set_state(task, _FINISHED)
        for waiter in list(task.waiters):
            call = waiter.calls[result.task_id]
            self._add_calls(waiter.batch, {get_unique_task_id(call): call})
            self._remove_waiter(waiter)

    def _record_failure(self, task: TaskSet, failure: TaskFailure) -> None:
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
        self._restart_tasks(task)

    def _answer_from_index(self, task: TaskSet, entries: list[Entry], gc_epoch: int) -> None:
        """Answer the calls that have not rejected all of `entries`, which are stamped with `gc_epoch`."""
        if task.get_gc_epoch() > gc_epoch:
            self._restart_tasks(task)
            return
        variants = {entry.variant for entry in entries if not entry.flags & DIGEST_ONLY}
        for waiter in list(task.waiters):
            [(task_id, call)] = waiter.calls.items()
            if task_id == call.key and not variants.issubset(call.rejected_variants):
                self._answer_waiter(waiter).saved.append(Saved(waiter.get_index(task_id), entries))
        if not task.waiters:
            self.table.set_state(task, _FINISHED)

    def _deliver_entries(
        self, tasks: TaskSet, group_id: GroupId, entries_by_id: dict[TaskId, list[Entry]]
    ) -> None:
        # The tasks of a lease have similar results, so one check spares a pass over many small ones.
        first_result = entries_by_id[next(iter(tasks.ids))][-1].result
        if tasks.claimant and tasks.owner and get_size(first_result) >= MIN_LOCAL_INPUT_SIZE:
            self._outbox.get_update(tasks.owner.batch).producers |= {
                entries_by_id[task_id][-1].result: tasks.claimant.info.node_id for task_id in tasks.ids
            }
        self.table.set_state(tasks, _FINISHED)
        is_attributed = False
        for waiter in list(tasks.waiters):
            executed = not is_attributed and waiter.batch.lane.group.id == group_id
            is_attributed |= executed
            first_id = waiter.batch.first_call_id
            self._answer_waiter(waiter).saved += [
                Saved(call.id - first_id, entries_by_id[task_id], executed)
                for task_id, call in waiter.calls.items()
            ]

    def _deliver_failure(self, owner: Waiter, failure: Failure) -> None:
        """Fail the calls that share the group of `owner`. In another view the tasks may succeed."""
        tasks = owner.tasks
        for waiter in list(tasks.waiters):
            if waiter.batch.lane.group.id == owner.batch.lane.group.id:
                self._answer_waiter(waiter).failed += [
                    Failed(waiter.get_index(task_id), failure) for task_id in tasks.ids
                ]
        tasks.failure_count = tasks.crash_count = 0

    def _answer_waiter(self, waiter: Waiter) -> Outcomes:
        """Remove `waiter`, and return the batch of outcomes to which the caller adds its outcomes."""
        self._remove_waiter(waiter)
        return self._outbox.get_update(waiter.batch).outcomes

    def _remove_waiter(self, waiter: Waiter) -> None:
        batch = waiter.batch
        self.table.remove_waiter(waiter)
        if not batch.waiters:
            del self._batches[batch.client][batch.id]
            batch.lane.batches.remove(batch)
            if not batch.lane.batches:
                self.lanes.close_lane(batch.lane)

    def _select_claims(self, peer: Hashable, task_ids: Iterable[TaskId]) -> list[TaskSet]:
        worker = self.workers.get(peer)
        return [tasks for tasks in self.table.select_tasks(task_ids) if worker and tasks.claimant is worker]

    def _check_capacity(self, user: str) -> None:
        if self.table.call_count < self._max_call_count:
            return
        held_count = sum(
            len(waiter.calls)
            for lane in self.lanes
            if lane.user == user
            for batch in lane.batches
            for waiter in batch.waiters
        )
        if held_count > self._max_call_count // 100:
            raise QueueFullError(
                f"The task queue holds {self.table.call_count} calls, {held_count} of them from {user}"
            )
