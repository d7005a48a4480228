"""Tells the failures of a task from those of its worker (journal/sick-workers.md).

A worker is judged only against its peers: a failure is its fault once the task has succeeded elsewhere, and
while most workers of that lane have had none. Each queue sees a part of the tasks, so it sends the faults to
the worker, which decides on its quarantine (worker/quarantine.py).
"""

from collections import Counter
from collections.abc import Collection

from recell.execution.protocol import Fault, TaskFailure
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.records import Exclusion, FailedAttempt, Lane, TaskSet, WorkerRecord
from recell.execution.queue.workers import WorkerRegistry

# A system error is final once this many workers have had it. A second one may be sick too, but a third
# attempt delays the error of a task that is at fault itself, so only a map of short tasks gets one.
CONFIRMING_WORKER_COUNT = 2
MAX_SHORT_TASK_COST = 1.0
# A retry waits this many seconds for a worker on which it has not failed.
RETRY_EXCLUSION_DURATION = 2.0
# The same for a task whose outcome would otherwise be final.
STRICT_EXCLUSION_DURATION = 30.0
# For this many seconds after a fault, a worker confirms no other worker's failure.
FAULT_MEMORY_DURATION = 60.0
# No fault is counted while one in this many workers is quarantined.
QUARANTINE_LIMIT_DIVISOR = 3
# An overloaded file system delays a few requests of every machine. So one stall suffices for a quarantine
# only while at most this many machines, and half of all, have had one. Up to this fraction, it is a fault.
MAX_ISOLATED_HOST_COUNT = 2
MAX_SICK_HOST_FRACTION = 0.1
# Such a quarantine ends if more than that fraction have had a stall within this many seconds.
STALL_REVIEW_DURATION = 30.0


class WorkerHealth:
    def __init__(self, workers: WorkerRegistry, outbox: Outbox, counters: Counter[str]) -> None:
        self._workers = workers
        self._outbox = outbox
        self._counters = counters
        self._faulty_ages: dict[str, float] = {}  # The seconds since the last fault, by node id.
        self._isolated_stall_ages: dict[WorkerRecord, float] = {}

    def advance_time(self, elapsed: float) -> None:
        ages = self._faulty_ages.items()
        self._faulty_ages = {node_id: age + elapsed for node_id, age in ages if age < FAULT_MEMORY_DURATION}
        if self._isolated_stall_ages:
            self._review_isolated_stalls(elapsed)

    def record_failure(self, task: TaskSet, lane: Lane, failure: TaskFailure) -> None:
        """Add the attempt of the claimant to the history of `task`."""
        assert task.claimant is not None
        error = "crash" if failure.crashed else failure.failure.system_error
        message = failure.failure.message.partition("\n")[0][:200]
        task.failed_attempts += (FailedAttempt(task.claimant, error, message),)
        if error:
            lane.suspects.add(task.claimant.info.node_id)

    def needs_confirmation(self, task: TaskSet, lane: Lane, task_cost: float) -> bool:
        """Return whether the last failure of `task` may be due to its worker, and another can tell."""
        worker, error, _ = task.failed_attempts[-1]
        node_ids = {item.worker.info.node_id for item in task.failed_attempts}
        if not error or not self.is_satisfiable(Exclusion(frozenset(node_ids)), lane):
            return False
        if worker.info.node_id in self._faulty_ages:
            return True
        is_short_map = lane.submitted_count > 1 and task_cost < MAX_SHORT_TASK_COST
        if len(node_ids) >= CONFIRMING_WORKER_COUNT + is_short_map:
            lane.reproduced_errors.add(error)
        return error not in lane.reproduced_errors

    def record_success(self, task: TaskSet) -> None:
        """Charge the system errors of `task` to the other workers on which they occurred."""
        if task.owner and task.claimant and (lane := task.owner.batch.lane).has_few_suspects:
            for worker, error, message in task.failed_attempts:
                if error and worker is not task.claimant:
                    reason = f"{lane.group.name} failed ({message}), but not on {task.claimant.info.node_id}"
                    self.report_fault(worker, Fault(reason))

    def report_overtaken_stall(self, worker: WorkerRecord, lane: Lane, reason: str) -> None:
        """Charge a stall to `worker`, unless so many machines have had one that they share the cause.

        This queue sees too few of the stalls, so it counts those that the workers announce to all queues.
        """
        is_isolated, is_rare = self._classify_stalls(lane.suspects)
        if lane.has_few_suspects and (is_isolated or is_rare):
            self.report_fault(worker, Fault(reason, is_conclusive=is_isolated))
            if is_isolated:
                self._isolated_stall_ages[worker] = 0.0

    def _review_isolated_stalls(self, elapsed: float) -> None:
        """The first stalls of an overload look isolated. Withdraw their faults once the others follow."""
        ages = self._isolated_stall_ages.items()
        self._isolated_stall_ages = {item: age + elapsed for item, age in ages if age < STALL_REVIEW_DURATION}
        if not any(self._classify_stalls(())):
            withdrawal = Fault("", task_count=0, is_withdrawal=True)
            self._outbox.faults += [(item.peer, withdrawal) for item, _ in ages if not item.is_lost]
            self._isolated_stall_ages = {}

    def _classify_stalls(self, suspects: Collection[str]) -> tuple[bool, bool]:
        """Return whether the machines with a stall, or with one of `suspects`, are isolated, and rare."""
        hosts = {item.info.host for item in self._workers}
        stalled_hosts = self._workers.find_hosts(suspects).union(
            item.info.host for item in self._workers if item.condition.has_stalled
        )
        is_isolated = len(stalled_hosts) <= min(MAX_ISOLATED_HOST_COUNT, max(len(hosts) // 2, 1))
        return is_isolated, len(stalled_hosts) <= MAX_SICK_HOST_FRACTION * len(hosts)

    def report_fault(self, worker: WorkerRecord, fault: Fault) -> None:
        self._counters["worker_faults_total"] += fault.task_count
        self._faulty_ages[worker.info.node_id] = 0.0
        limit = max(len(self._workers) // QUARANTINE_LIMIT_DIVISOR, 1)
        if not worker.is_lost and len(self._workers) > 1 and len(self._workers.quarantined) < limit:
            self._outbox.faults.append((worker.peer, fault))

    def choose_exclusion(self, lane: Lane, node_ids: Collection[str], is_strict: bool) -> Exclusion | None:
        """Return the widest exclusion that leaves a worker for a task that has failed on `node_ids`."""
        own_ids = frozenset(node_ids)
        if not is_strict:
            exclusions = [Exclusion(own_ids)]
        else:
            faulty_ids, hosts = own_ids.union(self._faulty_ages), self._workers.find_hosts(own_ids)
            exclusions = [
                Exclusion(faulty_ids, hosts, is_strict, avoids_suspects=True),
                Exclusion(faulty_ids, frozenset(), is_strict, avoids_suspects=True),
                Exclusion(faulty_ids, frozenset(), is_strict),
                Exclusion(own_ids, frozenset(), is_strict),
            ]
        return next((item for item in exclusions if self.is_satisfiable(item, lane)), None)

    def choose_permanent_exclusion(self, lane: Lane, node_ids: Collection[str]) -> Exclusion | None:
        """Return the exclusion of `node_ids`, on which a task is certain to fail, if it leaves a worker."""
        exclusion = Exclusion(frozenset(node_ids), is_strict=True, is_permanent=True)
        return exclusion if node_ids and self.is_satisfiable(exclusion, lane) else None

    def is_expired(self, exclusion: Exclusion, lane: Lane, wait_time: float) -> bool:
        """Workers that run other calls of `lane` will come for these. Others may be busy indefinitely."""
        if exclusion.is_permanent:
            return False
        if not exclusion.is_strict:
            return wait_time > RETRY_EXCLUSION_DURATION
        return wait_time > STRICT_EXCLUSION_DURATION and not any(item.running_count for item in lane.batches)

    def waive_confirmation(self, task: TaskSet, lane: Lane) -> None:
        """No other worker was free for `task`, so its next failure of the same kind is final."""
        if task.needs_confirmation:
            lane.reproduced_errors.add(task.failed_attempts[-1].system_error)

    def is_satisfiable(self, exclusion: Exclusion, lane: Lane) -> bool:
        return any(worker.is_eligible(lane) and exclusion.allows(worker, lane) for worker in self._workers)
