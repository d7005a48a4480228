"""The state machine that merges calls into tasks and tracks the workers' claims on them."""

import itertools
import operator
import random
from collections import Counter, OrderedDict
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence

from msgspec.structs import replace

from recell.execution.messages import Call, Failed, Failure, InputMissing, Origin, Saved, Volatile
from recell.execution.protocol import (
    CLAIM_TIMEOUT,
    LEASE_DURATION,
    BlockedTask,
    CacheUpdate,
    CallBatch,
    Completion,
    EncodedGroup,
    EndRaceRequest,
    JobReport,
    QueueFullError,
    Stall,
    TaskFailure,
    TaskId,
    VolatileResult,
    WorkerInfo,
    get_task_key,
    get_unique_task_id,
)
from recell.execution.queue.delivery import Delivery
from recell.execution.queue.dispatcher import Dispatcher, get_min_reservation_duration
from recell.execution.queue.health import WorkerHealth
from recell.execution.queue.job_shapes import JobShapes, choose_retry_memory, explain_lack_of_resources
from recell.execution.queue.locality import CacheDirectory, Route
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.records import (
    Batch,
    Lane,
    LeaseCharge,
    Lookup,
    TaskSet,
    TaskState,
    Waiter,
    WorkerRecord,
)
from recell.execution.queue.task_table import TaskTable
from recell.execution.queue.workers import WorkerRegistry
from recell.formats.content import get_size
from recell.formats.entry import DIGEST_ONLY, KEY_SIZE, Entry

MAX_CALL_COUNT = 500_000
MAX_CANCELLED_CALL_COUNT = 50_000
# Seconds for which the cancellation of a parent's attempt applies to claims that move to this queue.
CANCELLED_ATTEMPT_RETENTION = 60.0
MAX_CRASH_COUNT = 3
MAX_LOST_WORKER_COUNT = 5
# With fewer workers, the primaries' leases are long enough, and a proxy redirects all calls.
MIN_PROXIED_WORKER_COUNT = 16
# The primaries share slots more fairly than one queue can. A proxy therefore redirects a lane whose tasks
# are long, or of whose backlog it leased less than this fraction in this many seconds. Age alone must not
# decide: an overloaded cluster would switch to the path that costs more. Nor does a lane lack slots if
# meanwhile the proxy granted other lanes this many leases per slot: it only waits for its turn. The same
# holds if no long task is running, because workers then wait for commits.
MIN_PROXIED_LEASES_PER_SLOT = 0.5
MIN_PROXIED_PROGRESS = 0.1
PROXY_CHECK_INTERVAL = 3.0
RESERVATION_TIMEOUT = 2.0
CONFIRMATION_NOTICE_DELAY = 3.0

_CHECKING, _QUEUED, _CLAIMED, _FINISHED = TaskState
_get_avoided_workers = operator.attrgetter("avoided_workers")


class TaskQueue:
    """Each method applies one event, and leaves the resulting instructions for `take_outbox`.

    A task is registered before its index lookup starts and removed after its entry commits, so a call
    always finds the task or the entry. Claims only avoid duplicate work: the index decides every result.
    """

    def __init__(
        self, generator: random.Random, is_home: Callable[[str], bool], max_call_count: int = MAX_CALL_COUNT
    ) -> None:
        self.table = TaskTable()
        self.lanes = self.table.lanes
        self.workers = WorkerRegistry(generator, is_home)
        self.counters: Counter[str] = Counter()
        self._outbox = Outbox()
        self.health = WorkerHealth(self.workers, self._outbox, self.counters)
        self.dispatcher = Dispatcher(self.table, self.workers, self.health, self._outbox, self.counters)
        self._races = self.dispatcher.races
        self._delivery = Delivery(self.table, self._outbox)
        self.caches = CacheDirectory(generator)
        self._job_shapes = JobShapes()
        self._proxies: dict[Hashable, WorkerRecord] = {}
        self._max_call_count = max_call_count
        self._cancelled_ids: OrderedDict[TaskId, None] = OrderedDict()
        self._cancellation_times: OrderedDict[bytes, float] = OrderedDict()
        self._time = 0.0

    def take_outbox(self, *, defers_updates: bool = False) -> Outbox:
        """With `defers_updates`, the updates of unfinished batches stay, and accumulate further outcomes."""
        self._outbox.wakes += self.workers.take_holder_wakes()
        outbox = self._outbox.take_instructions()
        if defers_updates:
            for batch in [batch for batch in outbox.updates if batch.waiters]:
                self._outbox.updates[batch] = outbox.updates.pop(batch)
        self.counters["wakes_total"] += len(outbox.wakes)
        for batch, update in outbox.updates.items():
            if batch.running_count:
                update.running_count, update.slot_count = batch.running_count, self.workers.slot_count
            self.table.started_batches.pop(batch, None)
        return outbox

    # Clients

    def add_client(self, client: Hashable) -> bool:
        """Return whether `client` is new."""
        is_new = client not in self.table.batches
        self.table.batches.setdefault(client, {})
        return is_new

    def submit_batch(
        self,
        client: Hashable,
        user: str,
        group: EncodedGroup,
        request: CallBatch,
        gc_epoch: int,
        depth: int = 0,
        can_read_keys: bool = False,
        submission_time: float = 0.0,
    ) -> None:
        """Raises QueueFullError if the queue is full and `user` holds more than 1% of it."""
        if not request.calls or request.id in self.table.batches[client]:
            return
        self._check_capacity(user)
        ancestors = request.calls[0].ancestors
        charged_user = (ancestors[0].charged_user if ancestors else "") or user
        lane = self.lanes.open_lane(Lane(user, group, depth, request.is_proxied, can_read_keys, charged_user))
        batch = Batch(client, request.id, lane, gc_epoch, request.first_call_id)
        batch.source, batch.submission_time = request.source, submission_time
        if ancestors:
            batch.parent_attempt_id = ancestors[-1].attempt_id
        self.table.add_batch(batch)
        batch.lane.submitted_count += len(request.calls)
        self.counters["calls_total"] += len(request.calls)
        calls = {call.key if group.cache else get_unique_task_id(call): call for call in request.calls}
        if len(calls) < len(request.calls):
            for duplicate in request.calls:
                if calls[duplicate.key] is not duplicate:
                    self._add_calls(batch, {duplicate.key: duplicate})
        self._add_calls(batch, calls)
        if lane.is_proxied and len(self.workers) < MIN_PROXIED_WORKER_COUNT:
            self._redirect_calls(list(batch.waiters))

    def cancel_batches(self, client: Hashable, batch_ids: Iterable[int], *, interrupt: bool) -> None:
        """Withdraw calls. A claimed task that loses its last waiter is revoked only if `interrupt`."""
        for batch_id in batch_ids:
            batch = self.table.batches.get(client, {}).get(batch_id)
            for waiter in list(batch.waiters) if batch else ():
                self._withdraw_calls(waiter, interrupt=interrupt)

    def cancel_calls(self, unique_ids: Iterable[TaskId]) -> None:
        """Revoke the tasks that were leased for the calls `unique_ids`, unless another call waits.

        The latest MAX_CANCELLED_CALL_COUNT ids also apply to claims that move to this queue afterwards.
        """
        for unique_id in unique_ids:
            self._cancelled_ids[unique_id] = None
            if len(self._cancelled_ids) > MAX_CANCELLED_CALL_COUNT:
                self._cancelled_ids.popitem(last=False)
            for task in self.table.select_tasks([get_task_key(unique_id), unique_id]):
                call_id = (task.owner_call_ids or {}).get(next(iter(task.ids)))
                if not task.waiters and call_id == int.from_bytes(unique_id[KEY_SIZE:]):
                    self._cancel_tasks(task)

    def cancel_nested_calls(self, attempt_id: bytes) -> None:
        """Interrupt the calls of the parent's attempt `attempt_id`, whether or not it has disconnected."""
        self._cancellation_times.setdefault(attempt_id, self._time)
        for batch in [batch for lane in self.lanes.all_lanes if lane.depth for batch in lane.batches]:
            if batch.parent_attempt_id == attempt_id:
                self.cancel_batches(batch.client, [batch.id], interrupt=True)
        for tasks in [tasks for worker in self.workers for tasks in worker.claims if not tasks.waiters]:
            if tasks.parent_attempt_id == attempt_id:
                self._cancel_tasks(tasks)

    def remove_client(self, client: Hashable) -> None:
        """Handle a disconnect. The client's running tasks finish, and the next run reuses them."""
        self.cancel_batches(client, list(self.table.batches.get(client, ())), interrupt=False)
        self.table.batches.pop(client, None)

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
                for waiter in tasks.waiters:
                    queued_counts[waiter.batch.lane] += len(tasks.ids)
                self._enqueue_tasks(tasks)
        for lane, count in queued_counts.items():
            self.lanes.record_queued_calls(lane)
            self.dispatcher.announce_tasks(lane, count)

    def fail_lookup(self, lookup: Lookup, error: bytes) -> None:
        """Drop every batch that waits for the tasks of `lookup`, so that its client resubmits."""
        task_sets = self.table.find_sets(lookup.task_ids)
        for batch in {waiter.batch: None for tasks in task_sets for waiter in tasks.waiters}:
            self.cancel_batches(batch.client, [batch.id], interrupt=False)
            self._outbox.get_update(batch).error = error

    def get_gc_epoch(self, task_ids: Iterable[TaskId]) -> int:
        """Return the highest GC epoch among the calls that wait for `task_ids`."""
        return max((tasks.get_gc_epoch() for tasks in self.table.find_sets(task_ids)), default=0)

    # Proxies

    def reserve_tasks(self, peer: Hashable, task_ids: list[TaskId]) -> list[TaskId]:
        """Claim the new ones of `task_ids` for the proxy `peer`. Return those that it does not claim."""
        proxy = self._proxies.setdefault(peer, WorkerRecord(peer, WorkerInfo("", 0, {}), frozenset()))
        proxy.silent_time = 0.0
        sets = self.table.sets
        conflicting_ids = [
            item for item in filter(sets.__contains__, task_ids) if sets[item].claimant is not proxy
        ]
        if (created := self.table.create_tasks(task_ids)).ids:
            self.table.set_state(created, _CLAIMED, proxy)
        return conflicting_ids

    def end_reservations(self, peer: Hashable, task_ids: Iterable[TaskId]) -> None:
        if proxy := self._proxies.get(peer):
            proxy.silent_time = 0.0
            for tasks in self.table.select_tasks(task_ids):
                if tasks.claimant is proxy:
                    self._restart_tasks(tasks)

    def is_scheduling(self, task_id: TaskId) -> bool:
        """Return whether the task is unfinished, and not left to a proxy."""
        tasks = self.table.sets.get(task_id)
        return tasks is not None and (tasks.claimant is None or self._is_running(tasks))

    def redirect_conflicts(self, lookup: Lookup, task_ids: Iterable[TaskId]) -> None:
        """Send the calls of tasks that `lookup` could not reserve to their primaries, where they merge."""
        for tasks in self.table.select_tasks(task_ids):
            if tasks.lookup is lookup:
                self._redirect_calls(list(tasks.waiters))

    # Workers

    def add_worker(self, peer: Hashable, info: WorkerInfo) -> None:
        """Register `peer`, or update its environment."""
        self.workers.add(peer, info)

    def remove_worker(self, peer: Hashable) -> None:
        worker = self.workers.get(peer)
        if worker is None:
            return
        self.workers.remove(worker)
        self._races.withdraw_attempts(worker)
        self.counters["lost_claims_total"] += worker.count_claims()
        for tasks in list(worker.claims):
            tasks.lost_worker_count += 1
            for call in tasks.owner.calls.values() if tasks.owner else ():
                call.is_resubmitted = True
            if tasks.owner is not None and tasks.lost_worker_count >= MAX_LOST_WORKER_COUNT:
                message = (
                    f"Task {tasks.owner.batch.lane.group.name} was running on {tasks.lost_worker_count} "
                    f"workers when they were lost, most recently {worker.info.node_id}"
                )
                message = ". ".join([message, *tasks.owner.batch.lane.job_endings[-1:]])
                self._delivery.deliver_failure(tasks.owner, Failure(message))
            self._restart_tasks(tasks)

    def record_jobs(self, peer: Hashable, report: JobReport) -> None:
        """Tell the clients that had tasks in a job why it ended."""
        self._job_shapes.record_report(peer, report)
        for lane in self.lanes.all_lanes if report.end_reasons else ():
            node_ids = sorted(lane.worker_ids & report.end_reasons.keys())
            endings = [f"The scheduler ended {item}: {report.end_reasons[item]}" for item in node_ids]
            lane.job_endings += endings
            for batch in lane.batches if endings else ():
                self._outbox.get_update(batch).notice = ". ".join(endings)

    def expire_worker(self, worker: WorkerRecord) -> None:
        """Disconnect the silent `worker`. It registers again if it resumes."""
        self.remove_worker(worker.peer)
        self._outbox.expired_workers.append(worker.peer)

    def update_cache(self, peer: Hashable, update: CacheUpdate) -> None:
        if worker := self.workers.get(peer):
            self.caches.remove_contents(worker, update.removed)
            self.caches.add_contents(worker, update.added)
            worker.cached_size += sum(map(get_size, update.added)) - sum(map(get_size, update.removed))

    def record_heartbeat(self, peer: Hashable) -> None:
        if worker := self.workers.get(peer):
            worker.silent_time = 0.0

    def record_stall(self, peer: Hashable, stall: Stall) -> None:
        if worker := self.workers.get(peer):
            self._races.record_stall(worker, stall)

    def record_blocked(self, peer: Hashable, report: BlockedTask) -> None:
        tasks = self.table.sets.get(report.task_id)
        if tasks and tasks.charge and tasks.claimant is self.workers.get(peer):
            self.lanes.usage.record_blocked(tasks.charge, report.is_blocked)
            self.dispatcher.costs.record_parent(tasks.charge.lane.group.id)

    def record_report(self, peer: Hashable, task_ids: Iterable[TaskId]) -> None:
        """Stop charging for tasks that have finished. Their claims last until the commit."""
        for tasks in self._select_claims(peer, task_ids):
            if tasks.charge:
                tasks.charge = LeaseCharge(tasks.charge.lane, 0.0, is_blocked=True)

    def end_race(self, peer: Hashable, request: EndRaceRequest) -> bool:
        worker = self.workers.get(peer)
        return worker is not None and self._races.end_race(worker, request.task_id, request.concedes)

    def release_claims(self, peer: Hashable, task_ids: Collection[TaskId]) -> None:
        """Take back tasks that `peer` will not finish. This costs them no attempt.

        Their lease may have been too long, so their group is leased task by task until its next report.
        """
        if worker := self.workers.get(peer):
            self._races.withdraw_attempts(worker, task_ids)
        for tasks in self._select_claims(peer, task_ids):
            self.counters["released_claims_total"] += len(tasks.ids)
            if tasks.owner:
                self.dispatcher.costs.discard_cost(tasks.owner.batch.lane.group.id)
            self._restart_tasks(tasks)

    def reclaim_tasks(self, peer: Hashable, call_ids: dict[TaskId, int]) -> None:
        """Record that `peer` is running tasks that it claimed before a failover or a reconnect."""
        if worker := self.workers.get(peer):
            self.table.create_tasks(call_ids)
            for tasks in self.table.select_tasks(call_ids):
                if tasks.lost_worker_count and tasks.claimant is not worker:
                    tasks.lost_worker_count -= 1  # Only the worker's connection was lost.
                if not self._is_running(tasks):
                    self.table.set_state(tasks, _CLAIMED, worker)
                    tasks.owner_call_ids = call_ids
                    tasks.restore_owner()
            unique_ids = (get_task_key(item) + call_id.to_bytes(8) for item, call_id in call_ids.items())
            self.cancel_calls(item for item in unique_ids if item in self._cancelled_ids)

    def restore_parent_attempts(self, peer: Hashable, attempt_ids: dict[TaskId, bytes]) -> None:
        """Record the parents of the claims that `peer` has moved here, and apply their cancellations."""
        for task_id, attempt_id in attempt_ids.items():
            for tasks in self._select_claims(peer, [task_id]):
                if not tasks.waiters:
                    tasks.parent_attempt_id = attempt_id
                    if attempt_id in self._cancellation_times:
                        self._cancel_tasks(tasks)

    def select_awaited(
        self, peer: Hashable, task_ids: Iterable[TaskId], *, excludes_resubmitted_nested: bool = False
    ) -> list[TaskId]:
        """Return the tasks that `peer` still claims on behalf of a call that still waits."""
        return [
            task_id
            for tasks in self._select_claims(peer, task_ids)
            if tasks.owner
            if not (excludes_resubmitted_nested and tasks.owner_call_ids and tasks.owner.batch.lane.depth)
            for task_id in tasks.ids
        ]

    def select_running_calls(self, call_ids: set[int]) -> set[int]:
        waiters = [waiter for worker in self.workers for tasks in worker.claims for waiter in tasks.waiters]
        return call_ids.intersection(call.id for waiter in waiters for call in waiter.calls.values())

    def has_waiter(self, task_id: TaskId) -> bool:
        return any(tasks.waiters for tasks in self.table.find_sets([task_id]))

    def has_call(self, unique_id: TaskId) -> bool:
        return any(
            get_unique_task_id(waiter.calls[task_id]) == unique_id
            for task_id in (get_task_key(unique_id), unique_id)
            for tasks in self.table.find_sets([task_id])
            for waiter in tasks.waiters
        )

    def complete_tasks(
        self, peer: Hashable, completion: Completion, entry_lists: Sequence[list[Entry]]
    ) -> None:
        """Deliver outcomes. `entry_lists` are the committed entries of `completion.results`.

        A committed entry counts whoever computed it. Any other outcome counts only from the claimant.
        """
        worker = self.workers.get(peer)
        entries_by_id = dict(zip([result.task_id for result in completion.results], entry_lists, strict=True))
        if not all(entry_lists):  # An entry was discarded after its commit.
            self.release_claims(peer, [task_id for task_id, entries in entries_by_id.items() if not entries])
        for tasks in self.table.select_tasks(filter(entries_by_id.get, entries_by_id)):
            if not (is_claimant := tasks.claimant is worker):
                self._revoke_claims(tasks)
            elif tasks.failed_attempts:
                self.health.record_success(tasks)
            self._delivery.deliver_entries(tasks, completion.group_id, entries_by_id, is_claimant)
        for volatile in completion.volatile:
            for tasks in self._select_answered(peer, volatile):
                self._finish_volatile(tasks, volatile)
        for failure in completion.failures:
            for tasks in self._select_answered(peer, failure):
                self._record_failure(tasks, failure, completion.task_cost)
        for missing in completion.missing_inputs:
            for tasks in self._select_claims(peer, [missing.task_id]):
                if owner := tasks.owner:
                    outcome = InputMissing(owner.get_index(missing.task_id), missing.digests)
                    self._delivery.answer_waiter(owner).input_missing.append(outcome)
                self._restart_tasks(tasks)

    # Time

    def advance_time(self, elapsed: float) -> None:
        """Report started calls, expire the claims of silent workers, and replace unanswered wake-ups."""
        self._time += elapsed
        self.lanes.advance_samples()
        times = self._cancellation_times
        while times and next(iter(times.values())) < self._time - CANCELLED_ATTEMPT_RETENTION:
            times.popitem(last=False)
        for batch in self.table.started_batches:
            self._outbox.get_update(batch)
        self._job_shapes.advance_time(elapsed)
        racing = self._races.list_second_workers()
        for worker in list(self.workers):
            worker.remaining_time -= elapsed
            if (
                (
                    worker.claims
                    and (not worker.reported_count or worker.count_claims() > worker.reported_count)
                )
                or worker.has_unanswered_wake
                or (racing and worker in racing)
            ):
                worker.silent_time += elapsed
                if worker.silent_time > CLAIM_TIMEOUT:
                    self.expire_worker(worker)
        self.workers.expire_wakes()
        self._expire_proxied_tasks(elapsed)
        if self.lanes.timeout_lane_count:
            self._expire_merged_calls(elapsed)
        for lane in list(filter(self.workers.needs_own_account, self.lanes)):
            self._refuse_calls(lane)
        self.health.advance_time(elapsed)
        for lane in self.lanes:
            lane.needs_quarantined_workers = self.workers.needs_quarantined_workers(lane)
            self._reroute_tasks(lane, elapsed)
            self._revise_exclusions(lane, elapsed)
        self.dispatcher.advance_time(elapsed)

    def report_blockages(self) -> None:
        """Tell the clients whose calls no connected worker can run, or whose failures await confirmation."""
        for lane in self.lanes:
            for waiter in [
                next(iter(item.waiters))
                for item in lane.repeats.values()
                if item.wait_time > CONFIRMATION_NOTICE_DELAY
            ]:
                if waiter.tasks.needs_confirmation:
                    worker, _, message = waiter.tasks.failed_attempts[-1]
                    self._outbox.get_update(waiter.batch).notice = (
                        f"{lane.group.name} failed on {worker.info.node_id} ({message}), "
                        "and waits for another worker to repeat it"
                    )
            if lane.queued_count and not any(worker.can_run(lane) for worker in self.workers):
                self._report_blockage(lane)

    def _report_blockage(self, lane: Lane) -> None:
        candidates = self._list_candidates(lane) if lane.group.resources else []
        lacks_resources = bool(candidates) and not any(item.has_resources(lane) for item in candidates)
        if lane.group.job_cluster_id and not self._job_shapes.list_shapes(lane):
            lacks_resources = False  # The notebook's `recell workers` has not reported yet.
        if lacks_resources:
            blockage = explain_lack_of_resources(lane, candidates), False
        elif candidates and lane.group.resources:
            blockage = f"{lane.group.name} is waiting for a job with {lane.group.resources.describe()}", False
        else:
            blockage = self.workers.explain_blockage(lane) or ("", False)
        for batch in lane.batches if blockage[0] else ():
            update = self._outbox.get_update(batch)
            update.blocked_reason, update.has_environment_mismatch = blockage
            update.lacks_resources = lacks_resources

    def _list_candidates(self, lane: Lane) -> list[WorkerRecord]:
        """Return the workers and job shapes that can run `lane` if they have the resources."""
        workers = [worker for worker in self.workers if worker.is_compatible(lane)]
        return workers + self._job_shapes.list_shapes(lane)

    # Transitions

    def _add_calls(self, batch: Batch, calls: dict[TaskId, Call]) -> None:
        created = self.table.create_tasks(calls)
        if merged_count := len(calls) - len(created.ids):
            self.counters["merged_calls_total"] += merged_count
            for tasks in self.table.select_tasks(calls):
                self.table.add_waiter(batch, tasks, {task_id: calls[task_id] for task_id in tasks.ids})
            self.lanes.record_queued_calls(batch.lane)
        else:
            self.table.add_waiter(batch, created, calls)
        self._restart_tasks(created)

    def _enqueue_tasks(self, tasks: TaskSet) -> None:
        tasks.holder, tasks.input_size, tasks.held_size, tasks.exclusion = None, 0, 0, None
        waiter = next(iter(tasks.waiters))
        calls, is_proxied = waiter.calls, waiter.batch.lane.is_proxied
        if tasks.failed_attempts or any(map(_get_avoided_workers, calls.values())):
            calls = dict(item for item in list(calls.items()) if not self._enqueue_repeat(*item))
        for holder, route in self.caches.route_calls(calls, self.workers, is_proxied).items():
            self._assign_route(holder, route)
        if tasks.state is _CHECKING:
            self.table.set_state(tasks, _QUEUED)

    def _enqueue_repeat(self, task_id: TaskId, call: Call, lane: Lane | None = None) -> bool:
        """Queue a CHECKING task for the workers of `lane` on which it has not gone wrong, if any."""
        tasks = self.table.sets[task_id]
        node_ids = {*call.avoided_workers, *(item.worker.info.node_id for item in tasks.failed_attempts)}
        is_strict = tasks.needs_confirmation or bool(call.avoided_workers)
        lane = lane or next(iter(tasks.waiters)).batch.lane
        if not (node_ids and (exclusion := self.health.choose_exclusion(lane, node_ids, is_strict))):
            return False
        [task] = self.table.select_tasks([task_id])
        task.exclusion = exclusion
        self.table.set_state(task, _QUEUED)
        return True

    def _revise_exclusions(self, lane: Lane, elapsed: float) -> None:
        for exclusion, backlog in list(lane.repeats.items()):
            backlog.wait_time += elapsed
            is_expired = self.health.is_expired(exclusion, lane, backlog.wait_time)
            if is_expired or not self.health.is_satisfiable(exclusion, lane):
                for waiter in list(backlog.waiters):
                    self.table.set_state(task := waiter.tasks, _CHECKING)
                    task.exclusion = None
                    [(task_id, call)] = waiter.calls.items()
                    if is_expired or not self._enqueue_repeat(task_id, call, lane):
                        self.health.waive_confirmation(task, lane)
                        task.exclusion = self.health.choose_permanent_exclusion(lane, call.excluded_workers)
                        self.table.set_state(task, _QUEUED)

    def _assign_route(self, holder: WorkerRecord | None, route: Route) -> None:
        for tasks in self.table.select_tasks(route.task_ids):
            if tasks.state is _QUEUED:
                self.table.set_state(tasks, _CHECKING)
            tasks.holder = holder
            tasks.input_size = route.input_size // len(route.task_ids)
            tasks.held_size = route.held_size // len(route.task_ids)
            self.table.set_state(tasks, _QUEUED)

    def _reroute_tasks(self, lane: Lane, elapsed: float) -> None:
        """Move the tasks of holders that have just become overdue to other holders that are idle."""
        calls: dict[TaskId, Call] = {}
        for holder, backlog in lane.backlogs.items():
            is_overdue = backlog.wait_time + elapsed > get_min_reservation_duration(lane, backlog)
            if holder and is_overdue and not backlog.is_rerouted:
                backlog.is_rerouted = True
                for waiter in backlog.waiters:
                    calls |= waiter.calls
        if not calls:
            return
        for holder, route in self.caches.route_calls(calls, self.workers).items():
            if holder and self.workers.may_be_idle(holder):
                self._assign_route(holder, route)
        self.workers.schedule_holder_wakes(lane)

    def _expire_proxied_tasks(self, elapsed: float) -> None:
        for proxy in list(self._proxies.values()):
            proxy.silent_time += elapsed
            if proxy.silent_time > RESERVATION_TIMEOUT:
                del self._proxies[proxy.peer]
                for tasks in list(proxy.claims):
                    self._restart_tasks(tasks)
        for lane in [lane for lane in self.lanes if lane.is_proxied and lane.queued_count]:
            if not lane.recent_wait_time:
                lane.initial_lease_count = self.counters["proxied_leases_total"]
                lane.initial_extra_count = self.counters["extra_leases_total"]
            lane.recent_wait_time += elapsed
            if lane.recent_wait_time > PROXY_CHECK_INTERVAL:
                if self._is_waiting_for_slots(lane):
                    self._redirect_calls(lane.list_queued_waiters())
                lane.recent_wait_time, lane.recent_claim_count = 0.0, 0

    def _expire_merged_calls(self, elapsed: float) -> None:
        """Give a call its own execution once it has waited for its timeout for another call's attempt."""
        claims = [tasks for worker in (*self.workers, *self._proxies.values()) for tasks in worker.claims]
        for waiter in [waiter for tasks in claims for waiter in tasks.waiters if waiter is not tasks.owner]:
            tasks, lane = waiter.tasks, waiter.batch.lane
            waiter.wait_time += elapsed
            timeout = lane.group.timeout
            if not timeout or waiter.wait_time <= timeout or (tasks.timeout and tasks.timeout <= timeout):
                continue
            # An attempt that continues could commit first, and a forced call would take that for its own.
            if lane.group.is_forced and any(other.batch.lane is not lane for other in tasks.waiters):
                continue
            self._add_calls(waiter.batch, {get_unique_task_id(call): call for call in waiter.calls.values()})
            self._withdraw_calls(waiter, interrupt=self._is_running(tasks))

    def _is_waiting_for_slots(self, lane: Lane) -> bool:
        lease_count = self.counters["proxied_leases_total"] - lane.initial_lease_count
        has_extra_slots = self.counters["extra_leases_total"] > lane.initial_extra_count
        return self.dispatcher.costs.get_mean_cost(lane.group.id) > LEASE_DURATION or (
            lane.recent_claim_count < MIN_PROXIED_PROGRESS * lane.queued_count
            and lease_count < MIN_PROXIED_LEASES_PER_SLOT * self.workers.slot_count
            and self.dispatcher.has_long_tasks()
            and not (has_extra_slots and self.dispatcher.short_work.is_short(lane))
        )

    def _refuse_calls(self, lane: Lane) -> None:
        message = (
            f"Task {lane.group.name} of {lane.user} has no worker, because the connected ones run under an "
            "account that can read the cluster's keys. Start workers under another account with `recell node`"
        )
        failure = Failure(message, needs_own_account=True)
        for waiter in lane.list_queued_waiters():
            outcomes = self._outbox.get_update(waiter.batch).outcomes
            outcomes.failed += [Failed(waiter.get_index(task_id), failure) for task_id in waiter.calls]
            self._withdraw_calls(waiter, interrupt=False)

    def _redirect_calls(self, waiters: list[Waiter]) -> None:
        for waiter in waiters:
            self.counters["redirected_calls_total"] += len(waiter.calls)
            self._outbox.get_update(waiter.batch).redirected_indexes += map(waiter.get_index, waiter.calls)
            self._withdraw_calls(waiter, interrupt=False)

    def _withdraw_calls(self, waiter: Waiter, *, interrupt: bool) -> None:
        self.table.remove_waiter(waiter)
        if not (tasks := waiter.tasks).waiters and (interrupt or tasks.state is not _CLAIMED):
            self._cancel_tasks(tasks)

    def _cancel_tasks(self, tasks: TaskSet) -> None:
        self._revoke_claims(tasks)
        self.table.set_state(tasks, _FINISHED)

    def _is_running(self, tasks: TaskSet) -> bool:
        return tasks.claimant is not None and tasks.claimant.peer not in self._proxies

    def _revoke_claims(self, tasks: TaskSet) -> None:
        if tasks.claimant and self._is_running(tasks):
            self._outbox.revocations.setdefault(tasks.claimant.peer, []).extend(tasks.ids)

    def _restart_tasks(self, tasks: TaskSet) -> None:
        self.table.set_state(tasks, _CHECKING if tasks.waiters else _FINISHED)
        if tasks.waiters:
            is_proxied = any(waiter.batch.lane.is_proxied for waiter in tasks.waiters)
            tasks.lookup = lookup = self._outbox.proxied_lookup if is_proxied else self._outbox.lookup
            lookup.task_ids += tasks.ids
            lookup.gc_epoch = max(lookup.gc_epoch, tasks.get_gc_epoch())

    # Outcomes. A parameter named `task` is a set of one task.

    def _finish_volatile(self, task: TaskSet, result: VolatileResult) -> None:
        """Answer the owner, and give every other call an execution of its own."""
        if task.failed_attempts:
            self.health.record_success(task)
        if owner := task.owner:
            index = owner.get_index(result.task_id)
            outcome = Volatile(
                index,
                result.entry,
                result.reasons,
                result.has_modified_in_place,
                result.updated_files,
                result.searches,
                self._select_comparable(result.origin),
                result.read_files,
            )
            self._delivery.answer_waiter(owner).volatile.append(outcome)
        self.table.set_state(task, _FINISHED)
        for waiter in list(task.waiters):
            call = waiter.calls[result.task_id]
            self._add_calls(waiter.batch, {get_unique_task_id(call): call})
            self.table.remove_waiter(waiter)

    def _record_failure(self, task: TaskSet, failure: TaskFailure, task_cost: float) -> None:
        self.counters["failed_attempts_total"] += 1
        if task.owner is not None and not self._retry_with_more_memory(task.owner, failure):
            lane = task.owner.batch.lane
            self.health.record_failure(task, lane, failure)
            attempt_limit = lane.group.retries + 1
            if failure.crashed:
                task.crash_count += 1
                is_final = task.crash_count >= max(attempt_limit, MAX_CRASH_COUNT)
            else:
                task.failure_count += 1
                is_final = task.failure_count >= attempt_limit
            task.needs_confirmation = (
                is_final and failure.can_retry and self.health.needs_confirmation(task, lane, task_cost)
            )
            self.counters["confirming_attempts_total"] += task.needs_confirmation
            if not failure.can_retry or (is_final and not task.needs_confirmation):
                origin = self._select_comparable(failure.failure.origin)
                self._delivery.deliver_failure(task.owner, replace(failure.failure, origin=origin))
        self._restart_tasks(task)

    def _retry_with_more_memory(self, owner: Waiter, failure: TaskFailure) -> bool:
        """Return whether the client of `owner` was asked to submit its call again."""
        if not (failure.used_memory and failure.can_retry):
            return False
        lane = owner.batch.lane
        if retry_memory := choose_retry_memory(lane, failure.used_memory, self._list_candidates(lane)):
            self.counters["memory_retries_total"] += 1
            self._outbox.get_update(
                owner.batch
            ).notice = (
                f"{lane.group.name} ran out of memory, and is tried again with more. Declare its `memory`"
            )
            self._delivery.deliver_failure(owner, replace(failure.failure, retry_memory=retry_memory))
        return bool(retry_memory)

    def _select_comparable(self, origin: Origin) -> Origin:
        """Spare the client the check of absent inputs if no other worker could have them."""
        return origin if len(self.workers) > 1 else replace(origin, absent_inputs=())

    def _answer_from_index(self, task: TaskSet, entries: list[Entry], gc_epoch: int) -> None:
        """Answer the calls that have not rejected all of `entries`, which are stamped with `gc_epoch`."""
        if task.get_gc_epoch() > gc_epoch:
            self._restart_tasks(task)
            return
        variants = {entry.variant for entry in entries if not entry.flags & DIGEST_ONLY}
        for waiter in list(task.waiters):
            [(task_id, call)] = waiter.calls.items()
            if task_id == call.key and not variants.issubset(call.rejected_variants):
                self._delivery.answer_waiter(waiter).saved.append(Saved(waiter.get_index(task_id), entries))
        if not task.waiters:
            self.table.set_state(task, _FINISHED)

    def _select_claims(self, peer: Hashable, task_ids: Iterable[TaskId]) -> list[TaskSet]:
        worker = self.workers.get(peer)
        return [tasks for tasks in self.table.select_tasks(task_ids) if worker and tasks.claimant is worker]

    def _select_answered(self, peer: Hashable, outcome: VolatileResult | TaskFailure) -> list[TaskSet]:
        """Omit a task that was leased to `peer` again for another call. `peer` will release it."""
        return [
            task
            for task in self._select_claims(peer, [outcome.task_id])
            if task.owner is None or outcome.call_id in (None, task.owner.calls[outcome.task_id].id)
        ]

    def _check_capacity(self, user: str) -> None:
        if self.table.call_count < self._max_call_count:
            return
        held_count = sum(
            len(waiter.calls)
            for lane in self.lanes.all_lanes
            if lane.user == user
            for batch in lane.batches
            for waiter in batch.waiters
        )
        if held_count > self._max_call_count // 100:
            raise QueueFullError(
                f"The task queue holds {self.table.call_count} calls, {held_count} of them from {user}"
            )
