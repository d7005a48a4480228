"""Decides which worker gets which queued tasks, and which idle workers hear of them.

A task is reserved for the worker that caches its inputs, until waiting for that worker costs more than the
transfer (delay scheduling). The transfer is not that of one task. If idle workers may take one holder's
tasks they may take everyone's, and the store nodes become the limit. Each store node has one queue and serves
an equal share of the bytes, so the wait is compared with the time in which one store node would send all that
is still reserved in the lane. A small map thus waits briefly for a busy worker, and a large one only
until its tail.
"""

import itertools
import math
from collections import Counter
from collections.abc import Hashable, Iterable, Sequence

from recell.execution.protocol import (
    LEASE_DURATION,
    MAX_LEASE_DURATION,
    MAX_LEASE_INPUT_SIZE,
    MAX_LEASE_SIZE,
    MESSAGE_SIZE,
    MIN_CACHED_SIZE,
    ExtraSlotOffer,
    Grant,
    GroupId,
    Lease,
    PullRequest,
    TaskId,
    measure_message,
)
from recell.execution.queue.admission import Admission
from recell.execution.queue.call_order import find_nearest_calls
from recell.execution.queue.health import WorkerHealth
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.races import Races
from recell.execution.queue.records import Backlog, Lane, TaskState, Waiter, WorkerRecord
from recell.execution.queue.short_work import ShortWork
from recell.execution.queue.task_costs import TaskCosts
from recell.execution.queue.task_table import TaskTable
from recell.execution.queue.workers import WorkerRegistry

MAX_INLINE_GROUP_SIZE = 32 * 1024
PROBING_BACKLOG = 4  # Tasks per worker slot.
# A short backlog is spread over the workers, but not in leases that cost more to send than to run.
MIN_LEASE_DURATION = 0.02
# A lease exceeds LEASE_DURATION only while each slot has this many more to come, so that all end together.
LONG_LEASE_COUNT = 4
# Hashing is uneven: the other queues may be empty while this one has this many standard deviations left.
IMBALANCE_DEVIATION_COUNT = 3
# A task that was on this many lost workers is leased alone, so that it cannot fail its neighbours.
ISOLATION_LOST_WORKER_COUNT = 2
# Bytes per second at which a store node sends inputs, and at which a worker verifies cached ones.
TRANSFER_RATE = 200e6
CACHE_READ_RATE = 2e9
# A holder gets this many seconds to answer. With less, a loaded store node takes its own delay for the
# holder's, and adds transfers to its load.
MIN_RESERVATION_DURATION = 0.15
# All store nodes would send the inputs of a proxied lane. It waits this long rather than saturate them.
PROXIED_RESERVATION_DURATION = 2.0
# Its holders have dozens of calls each, and dividing those costs several leases, downloads and
# announcements. A holder that has not refused them gets this many seconds, and leases of this duration.
MIN_PROXIED_RESERVATION_DURATION = 0.5
MAX_PROXIED_LEASE_DURATION = 0.25
# A commit that takes longer shows that store nodes are saturated, and that a transfer costs as much more.
NORMAL_COMMIT_DURATION = 0.5
# The inputs of calls with an affinity do not come from the store, and their size may be an overestimate.
# An idle worker may take those that their holder has left for this many seconds.
MAX_AFFINITY_WAIT = 10.0
# Workers with calls of their own may take this many bytes a second of absent holders' inputs from a queue,
# and any calls that take this many times as long as their transfer. A holder is absent if it has not pulled
# for this many seconds. Any other holder will come for its calls as soon as the taker would have run its own.
BUSY_TRANSFER_RATE = TRANSFER_RATE / 20
MIN_COST_PER_TRANSFER_TIME = 20
HOLDER_ABSENCE_DURATION = 2.0
MIN_LONG_TASK_COST = 5 * LEASE_DURATION
# A queue asks at most this many random workers for an extra slot at a time.
MAX_EXTRA_SLOT_REQUEST_COUNT = 8
# With fewer workers, a later map has few leases wherever its inputs are, so calls are leased in order.
MIN_REORDERING_WORKER_COUNT = 16


class Dispatcher:
    def __init__(
        self,
        table: TaskTable,
        workers: WorkerRegistry,
        health: WorkerHealth,
        outbox: Outbox,
        counters: Counter[str],
    ) -> None:
        self.costs = TaskCosts()
        self.races = Races(table, health, self.costs, outbox, counters)
        self.short_work = ShortWork(table.lanes, self.costs, self._get_slot_share)
        self.commit_age = 0.0  # Seconds for which this proxy's oldest commit has waited for store nodes.
        self._table = table
        self._lanes = table.lanes
        self._workers = workers
        self._outbox = outbox
        self._counters = counters
        self._queue_count = 1
        self._time = 0.0
        self._free_size = 0  # Bytes that the calls of the grant in progress may still add.
        self._transfer_budget = BUSY_TRANSFER_RATE  # Bytes, at most those of one second.

    @property
    def _slot_share(self) -> float:
        return self._workers.slot_count / self._queue_count

    def grant_leases(self, peer: Hashable, request: PullRequest) -> Grant:
        worker = self._workers.get(peer)
        if worker is None:
            return Grant([], has_more=False)
        worker.silent_time, worker.min_depth = 0.0, request.min_depth
        worker.bounded_users, worker.pull_time = request.bounded_users, self._time
        self._queue_count = max(request.queue_count, 1)
        self._workers.unpark_worker(worker)
        admission = Admission(worker, request)
        leases = self._create_second_attempts(worker)
        self._free_size = MESSAGE_SIZE
        worker.accepts_open_calls = not self._workers.has_pending_substitute(worker)
        self._limit_transfers(worker, request.has_local_work, self._lanes)
        while lane := admission.take_reserved_lane() or self._find_lane(worker, request.preferred_groups):
            if len(leases) >= request.lease_count or self._free_size <= 0:
                break
            if admission.admit_lease(lane):
                leases.append(self._create_lease(lane, worker, request.max_duration))
        is_limited = not worker.accepts_transfers
        worker.accepts_open_calls = worker.accepts_transfers = True
        if lane is None and is_limited:  # Parked, it would be woken again for the calls that it was refused.
            lane = self._find_lane(worker)
        grant = Grant(
            leases, lane is not None, None, None, bool(worker.oversized_lanes), admission.get_reservation()
        )
        grant.has_local_work = _has_local_work(worker, self._lanes)
        if lane is None:
            self._workers.park_worker(worker)
            return grant
        if not self._is_probing(lane):
            self._wake_workers(
                lane, self._count_leases(lane, lane.open_count) - len(self._workers.pending_wakes)
            )
        if worker in lane.backlogs:
            grant.local_group = lane.group.id
        elif None not in lane.backlogs:
            grant.foreign_group = lane.group.id
        return grant

    def grant_extra_lease(self, peer: Hashable, offer: ExtraSlotOffer) -> list[Lease]:
        """Return at most one lease of short work, which `peer` runs beyond its slots."""
        if (worker := self._workers.get(peer)) is None:
            return []
        leases, min_depth, oversized_lanes = [], worker.min_depth, worker.oversized_lanes
        worker.oversized_lanes = set()
        # `min_depth` bounds the blocked parents of regular slots. Extra slots have a bound of their own.
        worker.silent_time, worker.min_depth, self._free_size = 0.0, 0, MESSAGE_SIZE
        worker.pull_time = self._time
        for item in self._lanes:
            if worker in item.backlogs and not offer.accepts_lease(item.charged_user, item.depth):
                item.backlogs[worker].is_refused = True
        self._limit_transfers(worker, offer.has_other_requests, self.short_work.list_lanes())
        if lane := self.short_work.find_lane(worker, offer):
            leases.append(self._create_lease(lane, worker, LEASE_DURATION))
            leases[0].is_extra = True
            # A proxy wakes every holder of a new map. Other queues rely on the repeated offers.
            leases[0].is_last_extra = lane.is_proxied and not any(
                item.open_count or item.repeats or worker in item.backlogs
                for item in self.short_work.list_lanes()
            )
            self._counters["extra_leases_total"] += 1
        worker.min_depth, worker.oversized_lanes = min_depth, oversized_lanes
        worker.accepts_transfers = True
        if worker.has_unanswered_wake:
            self.decline_wake(peer)
        return leases

    def decline_wake(self, peer: Hashable) -> None:
        """Wake two workers instead of the busy `peer`, so that the search for an idle one widens."""
        if worker := self._workers.get(peer):
            worker.silent_time = 0.0
            self._workers.record_answer(worker)
            if (lane := self._find_lane(worker)) and lane.open_count:
                self._wake_workers(lane, 2)

    def announce_tasks(self, lane: Lane, task_count: int) -> None:
        """Wake workers for `task_count` newly queued tasks of `lane`."""
        self._workers.schedule_holder_wakes(lane)
        self._update_reservations(lane)
        self._announce_repeats(lane)
        lease_count = self._count_leases(lane, min(task_count, lane.open_count))
        self._wake_workers(lane, lease_count, prefers_home=self._is_probing(lane))
        if not lane.is_proxied and lane.queued_count <= task_count and self._is_behind_long_leases(lane):
            # The two lanes may take turns, so each lease needs two pulls.
            self._outbox.preemptions += self._workers.choose_peers(lane, 2 * lease_count)
            self._outbox.preemptions += [holder.peer for holder in lane.backlogs if holder]
        is_announced = lane.is_proxied and not (lane.open_count or lane.repeats)  # By the holders' wake-ups.
        if not is_announced and self._lanes.has_other_user(lane) and self.short_work.is_short(lane):
            self._request_extra_slots([lane])

    def advance_time(self, elapsed: float) -> None:
        """Charge for claims, end the reservations that have lasted too long, and repeat requests."""
        self._time += elapsed
        self._transfer_budget = min(self._transfer_budget + elapsed * BUSY_TRANSFER_RATE, BUSY_TRANSFER_RATE)
        claims = (tasks for worker in self._workers for tasks in worker.claims)
        self._lanes.advance_time(elapsed, claims, self._slot_share)
        for lane in self._lanes:
            self._update_reservations(lane, elapsed)
            self._wake_workers(lane, self._count_leases(lane, lane.open_count))
            self._announce_repeats(lane)
        self._request_extra_slots([lane for lane in self.short_work.list_lanes() if lane.idle_time])
        for lane in self._lanes:
            lane.idle_time += elapsed
        for lane, exclusion in self.races.advance_time(elapsed):
            self._outbox.wakes += self._workers.wake_allowed_workers(lane, exclusion, 1)

    def has_long_tasks(self) -> bool:
        """Return whether tasks of a high or unknown cost hold half of this queue's part of the slots."""
        running_count = sum(
            batch.running_count
            for lane in self._lanes
            if not lane.is_proxied
            and (self.costs.get_cost(lane.group.id, may_estimate=False) or math.inf) > MIN_LONG_TASK_COST
            for batch in lane.batches
        )
        return running_count >= self._slot_share / 2

    def _limit_transfers(self, worker: WorkerRecord, has_other_work: bool, lanes: Iterable[Lane]) -> None:
        """Under overload every holder is late. If all took each other's calls, they would only wait."""
        worker.accepts_transfers = not (has_other_work or _has_local_work(worker, lanes))
        worker.has_transfer_budget = self._transfer_budget > 0

    def _request_extra_slots(self, lanes: list[Lane]) -> None:
        """Ask the holders of inputs first, and two workers per task, because some refuse.

        All holders may refuse, so they get only half of the requests for an idle lane with open calls.
        """
        peers: dict[Hashable, None] = {}
        for lane in lanes[:MAX_EXTRA_SLOT_REQUEST_COUNT]:
            holders = [
                holder.peer
                for holder in lane.backlogs
                if holder and not (holder.is_lost or (lane.is_proxied and self._workers.is_waking(holder)))
            ]
            if lane.idle_time and lane.open_count:
                del holders[(MAX_EXTRA_SLOT_REQUEST_COUNT - len(peers)) // 2 :]
            peers |= dict.fromkeys(holders)
            if (count := min(2 * lane.queued_count, MAX_EXTRA_SLOT_REQUEST_COUNT - len(peers))) <= 0:
                break
            if lane.open_count or lane.repeats or not lane.is_proxied:
                peers |= dict.fromkeys(self._workers.sample_eligible_peers(lane, count))
        self._outbox.extra_slot_requests += list(peers)[:MAX_EXTRA_SLOT_REQUEST_COUNT]

    def _find_lane(self, worker: WorkerRecord, preferred_groups: Sequence[GroupId] = ()) -> Lane | None:
        return self._lanes.find_lane(worker, self._slot_share, preferred_groups)

    def _announce_repeats(self, lane: Lane) -> None:
        for exclusion, backlog in lane.repeats.items():
            self._outbox.wakes += self._workers.wake_allowed_workers(lane, exclusion, backlog.count)

    def _update_reservations(self, lane: Lane, elapsed: float = 0.0) -> None:
        lane.lost_backlogs = [item for holder, item in lane.backlogs.items() if holder and holder.is_lost]
        if lane.is_proxied:
            elapsed /= max(self.commit_age / NORMAL_COMMIT_DURATION, 1.0)
        for backlog in lane.backlogs.values() if elapsed else ():
            if backlog.holder not in self._workers.unwoken_holders:
                backlog.wait_time += elapsed
        self._open_late_backlogs(lane, lane.backlogs.values())
        min_pull_time = self._time - HOLDER_ABSENCE_DURATION
        lane.absent_backlogs = [
            item
            for item in lane.open_backlogs
            if (holder := item.holder)
            and (holder.pull_time < min_pull_time or holder.is_lost or not holder.accepts_lane(lane))
        ]

    def _open_late_backlogs(self, lane: Lane, backlogs: Iterable[Backlog]) -> None:
        known_cost = self.costs.get_cost(lane.group.id, may_estimate=True) or 0.0
        transfer_time = lane.held_size / TRANSFER_RATE
        lane.is_cheap_to_move = lane.queued_count * known_cost >= MIN_COST_PER_TRANSFER_TIME * transfer_time
        max_wait, queue_count = self._get_max_wait(lane), self._count_queues(lane)
        for backlog in backlogs:
            if (holder := backlog.holder) is None or not backlog.count:
                continue
            min_wait = get_min_reservation_duration(lane, backlog)
            task_cost = known_cost or max(backlog.wait_time - min_wait, 0.0)
            # The holder has about as many calls in each of the lane's other queues.
            remaining_time = (backlog.count - 1) * queue_count * task_cost / holder.info.slot_count
            is_late = backlog.wait_time + remaining_time > max(max_wait, min_wait)
            is_late |= backlog.wait_time > MAX_AFFINITY_WAIT and _has_affinity(backlog)
            is_open = is_late or holder.is_lost or not holder.accepts_lane(lane)
            if is_open or backlog in lane.open_backlogs:
                lane.set_open(backlog, is_open)

    def _get_max_wait(self, lane: Lane) -> float:
        duration = lane.held_size / TRANSFER_RATE
        if lane.is_proxied:
            duration = max(duration / self._queue_count, min(duration, PROXIED_RESERVATION_DURATION))
        return duration

    def _count_queues(self, lane: Lane) -> int:
        return 1 if lane.is_proxied else self._queue_count

    def _get_slot_share(self, lane: Lane) -> float:
        return max(self._workers.slot_count, 1) / self._count_queues(lane)

    def _is_probing(self, lane: Lane) -> bool:
        """Return whether `lane` is part of a large map of unknown cost.

        The other queues have parts of it too. Their home workers would only take more leases of one task.
        """
        return self._is_large(lane) and self._get_cost(lane) is None

    def _is_large(self, lane: Lane) -> bool:
        return lane.queued_count > PROBING_BACKLOG * self._get_slot_share(lane)

    def _get_cost(self, lane: Lane) -> float | None:
        """A small map is never leased on an estimate: if that is too low, one worker gets all of it."""
        return self.costs.get_cost(lane.group.id, may_estimate=lane.is_proxied or self._is_large(lane))

    def _is_behind_long_leases(self, lane: Lane) -> bool:
        """Return whether one long backlog had this queue, and so probably all queues, until `lane` came."""
        backlog_count, slot_count = self._table.queued_count - lane.queued_count, self._get_slot_share(lane)
        return backlog_count > LONG_LEASE_COUNT * slot_count and any(
            other is not lane and not other.is_proxied and backlog_count - other.queued_count < slot_count
            for other in self._lanes
        )

    def _get_lease_size(
        self, lane: Lane, backlog: Backlog, is_local: bool, max_duration: float = MAX_LEASE_DURATION
    ) -> int:
        if (task_cost := self._get_cost(lane)) is None:
            return 1
        tasks = next(iter(backlog.waiters)).tasks
        task_cost += tasks.input_size / CACHE_READ_RATE
        task_cost += (tasks.input_size - is_local * tasks.held_size) / TRANSFER_RATE
        slot_count = self._get_slot_share(lane)
        share_count = lane.queued_count / slot_count
        if is_local and backlog.holder:  # Its slots are not shared with the other backlogs.
            share_count = backlog.count * self._count_queues(lane) / backlog.holder.info.slot_count
        share_duration = math.ceil(share_count) * task_cost
        limit = MAX_PROXIED_LEASE_DURATION if is_local and lane.is_proxied else LEASE_DURATION
        duration = min(max(share_duration, MIN_LEASE_DURATION), limit)
        if lane.is_proxied and backlog.holder is None:  # One node grants all these leases, in series.
            duration = LEASE_DURATION
        if self._table.queued_count - lane.queued_count < slot_count:
            balanced_count = lane.queued_count - IMBALANCE_DEVIATION_COUNT * math.sqrt(lane.submitted_count)
            long_duration = balanced_count / slot_count * task_cost / LONG_LEASE_COUNT
            duration = max(duration, min(long_duration, max_duration))
        max_size = min(MAX_LEASE_INPUT_SIZE // (tasks.input_size or 1), MAX_LEASE_SIZE)
        if backlog.holder and not is_local and backlog.wait_time < MIN_RESERVATION_DURATION:
            max_size = min(max_size, backlog.count // 2)
        return max(1, min(round(duration / task_cost), max_size))

    def _count_leases(self, lane: Lane, task_count: int) -> int:
        """Return the number of leases for `task_count` of the open calls of `lane`."""
        if not task_count:
            return 0
        return -(-task_count // self._get_lease_size(lane, next(iter(lane.open_backlogs)), is_local=False))

    def _wake_workers(self, lane: Lane, count: int, prefers_home: bool = False) -> None:
        self._outbox.wakes += self._workers.wake_workers(lane, count, prefers_home)

    def _create_second_attempts(self, worker: WorkerRecord) -> list[Lease]:
        """Return at most one lease. An overdue task precedes the queued ones, as it did before."""
        if (owner := self.races.start_attempt(worker)) is None:
            return []
        lease = _create_empty_lease(owner.batch.lane, worker)
        lease.task_ids, lease.calls = list(owner.calls), list(owner.calls.values())
        lease.gc_epoch, lease.is_second_attempt = owner.batch.gc_epoch, True
        lease.source = owner.batch.source
        return [lease]

    def _choose_calls(
        self, lane: Lane, backlog: Backlog, worker: WorkerRecord, max_count: int
    ) -> tuple[Waiter, list[TaskId]]:
        """Take the oldest calls, unless they belong to a large map whose results workers may cache."""
        if (
            backlog is lane.backlogs.get(None)
            and not lane.has_failed_calls  # A client raises the error only after the map's first calls end.
            and (lane.max_result_size is None or lane.max_result_size >= MIN_CACHED_SIZE)
            and len(self._workers) >= MIN_REORDERING_WORKER_COUNT
            and next(iter(lane.batches)).call_ids[len(self._workers) :]  # Small batches keep their order.
            and lane.submitted_count > PROBING_BACKLOG * self._get_slot_share(lane)
        ):
            return find_nearest_calls(lane, self._table.sets, self._workers.get_fraction(worker), max_count)
        waiter = next(iter(backlog.waiters))
        return waiter, list(itertools.islice(waiter.calls, max_count))

    def _create_lease(self, lane: Lane, worker: WorkerRecord, max_duration: float) -> Lease:
        group, backlog = lane.group, lane.find_backlog(worker)
        assert backlog is not None
        is_local = backlog.holder is worker
        size = self._get_lease_size(lane, backlog, is_local, max_duration)
        lease = _create_empty_lease(lane, worker)
        lease.task_cost, claims = self._get_cost(lane) or 0.0, []
        while backlog.waiters and len(lease.calls) < size and self._free_size > 0:
            waiter, task_ids = self._choose_calls(lane, backlog, worker, size - len(lease.calls))
            if waiter.tasks.lost_worker_count >= ISOLATION_LOST_WORKER_COUNT:
                if lease.calls:
                    break
                size = 1
            call_count = 0
            for call in map(waiter.calls.__getitem__, task_ids[:size]):
                call_count += 1
                self._free_size -= measure_message(call)  # Small results are arguments inline.
                if self._free_size <= 0:
                    break
            owner = self._table.split_waiter(waiter, task_ids[:call_count])
            self._table.set_state(owner.tasks, TaskState.CLAIMED, worker)
            owner.tasks.begin_attempt(owner)
            claims.append(owner.tasks)
            if not (is_local or lane.is_cheap_to_move):
                budget = self._transfer_budget - call_count * owner.tasks.held_size
                self._transfer_budget = max(budget, -BUSY_TRANSFER_RATE)
            lease.task_ids += owner.calls
            if 0 < group.retries <= owner.tasks.failure_count:
                lease.last_retry_ids += owner.calls
            lease.calls += owner.calls.values()
            lease.source = lease.source or owner.batch.source
            lease.gc_epoch = max(lease.gc_epoch, owner.batch.gc_epoch)
        if is_local:
            backlog.wait_time, backlog.is_refused = 0.0, False
            self._counters["local_claims_total"] += len(lease.calls)
        self._open_late_backlogs(lane, [backlog])
        self._lanes.record_lease(lane, claims, lease.task_cost * len(lease.calls) or None)
        lane.idle_time = 0.0
        lane.recent_claim_count += len(lease.calls)
        self._counters["leases_total"] += 1
        self._counters["proxied_leases_total"] += lane.is_proxied
        self._counters["claims_total"] += len(lease.calls)
        return lease


def get_min_reservation_duration(lane: Lane, backlog: Backlog) -> float:
    is_extended = lane.is_proxied and not backlog.is_refused
    return MIN_PROXIED_RESERVATION_DURATION if is_extended else MIN_RESERVATION_DURATION


def _has_affinity(backlog: Backlog) -> bool:
    calls = next(iter(backlog.waiters)).calls.values()
    return any(call.affinity for call in itertools.islice(calls, 1))


def _has_local_work(worker: WorkerRecord, lanes: Iterable[Lane]) -> bool:
    return any(worker in lane.backlogs and worker.accepts_lane(lane) for lane in lanes)


def _create_empty_lease(lane: Lane, worker: WorkerRecord) -> Lease:
    lane.worker_ids.add(worker.info.node_id)
    group = lane.group
    inline_data = group.data if len(group.data) <= MAX_INLINE_GROUP_SIZE else b""
    return Lease(
        group.id,
        group.name,
        inline_data,
        0,
        [],
        [],
        lane.depth,
        lane.is_proxied,
        user=lane.charged_user,
        resources=group.resources,
    )
