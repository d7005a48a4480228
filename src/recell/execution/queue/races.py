"""Second attempts of the tasks that their workers report as stalled (journal/sick-workers.md).

The first attempt keeps its claim. Before either has an effect or reports an outcome, its worker calls
`end_race`. The first to do so gets the claim and the other is revoked, so no effect occurs twice.
"""

from collections import Counter
from collections.abc import Iterable

import msgspec

from recell.execution.protocol import STALL_REPORT_TIMEOUT, Stall, TaskId
from recell.execution.queue.health import WorkerHealth
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.records import Exclusion, Lane, TaskSet, Waiter, WorkerRecord
from recell.execution.queue.task_costs import TaskCosts
from recell.execution.queue.task_table import TaskTable

# A task is overdue once it has stalled for as long as one of its group runs, but for at most this long.
MAX_STALL_DURATION = 10.0
# The budget of second attempts, which grows with each task and with time. One that wins is refunded.
MAX_BUDGET = 2.0
BUDGET_PER_TASK = 0.005
BUDGET_PER_SECOND = 1 / 60


class Race(msgspec.Struct, eq=False):
    """The attempts of the call `call_id`: that of the claimant `first`, and perhaps that of `second`.

    `stalls` has the latest report of each that is stalled, and the time at which it expires.
    `node_ids` are those of all workers that have had an attempt. While the task is overdue, any worker that
    `exclusion` allows may start another.
    """

    task_id: TaskId
    call_id: int
    lane: Lane
    first: WorkerRecord
    node_ids: set[str]
    second: WorkerRecord | None = None
    stalls: dict[WorkerRecord, tuple[Stall, float]] = {}
    exclusion: Exclusion | None = None


class Races:
    def __init__(
        self, table: TaskTable, health: WorkerHealth, costs: TaskCosts, outbox: Outbox, counters: Counter[str]
    ) -> None:
        self._table = table
        self._health = health
        self._costs = costs
        self._outbox = outbox
        self._counters = counters
        self._races: dict[TaskId, Race] = {}
        self._budget = MAX_BUDGET
        self._claim_count = 0
        self._time = 0.0

    def list_second_workers(self) -> set[WorkerRecord]:
        return {race.second for race in self._races.values() if race.second}

    def record_stall(self, worker: WorkerRecord, stall: Stall) -> None:
        race, tasks = self._get_race(stall.task_id), self._table.sets.get(stall.task_id)
        if race is None and tasks and tasks.claimant is worker and tasks.owner:
            call_id, lane = tasks.owner.calls[stall.task_id].id, tasks.owner.batch.lane
            race = self._races[stall.task_id] = Race(stall.task_id, call_id, lane, worker, set())
        if race and worker in (race.first, race.second):
            race.stalls[worker] = stall, self._time + STALL_REPORT_TIMEOUT
            race.node_ids.add(worker.info.node_id)
            race.lane.suspects.add(worker.info.node_id)

    def advance_time(self, elapsed: float) -> list[tuple[Lane, Exclusion]]:
        """Return where to wake a worker, once for each overdue task."""
        self._time += elapsed
        claim_count = self._counters["claims_total"]
        self._add_budget(elapsed * BUDGET_PER_SECOND + (claim_count - self._claim_count) * BUDGET_PER_TASK)
        self._claim_count = claim_count
        for race in list(filter(None, map(self._get_race, list(self._races)))):
            race.stalls = {worker: item for worker, item in race.stalls.items() if item[1] > self._time}
            race.exclusion = None
            if self._is_overdue(race):
                race.exclusion = self._health.choose_exclusion(race.lane, race.node_ids, is_strict=True)
            elif not (race.stalls or race.second):
                del self._races[race.task_id]
        return [(race.lane, race.exclusion) for race in self._races.values() if race.exclusion]

    def start_attempt(self, worker: WorkerRecord) -> Waiter | None:
        """If `worker` may start a second attempt of an overdue task, return the waiter of its one call."""
        for race in list(self._races.values()):
            if (
                race.exclusion
                and race.exclusion.allows(worker, race.lane)
                and worker.accepts_lane(race.lane)
                and self._get_race(race.task_id)
                and self._is_overdue(race)
                and not any(worker in other.stalls for other in self._races.values())
            ):
                self._revoke_attempt(race, race.second)
                race.second, race.exclusion = worker, None
                race.node_ids.add(worker.info.node_id)
                self._budget = max(self._budget - 1, 0.0)
                self._counters["second_attempts_total"] += 1
                return self._select_task(race).owner
        return None

    def end_race(self, worker: WorkerRecord, task_id: TaskId, concedes: bool) -> bool:
        """Return whether `worker` now has the claim of `task_id` and its only attempt."""
        race = self._get_race(task_id)
        if race is None or worker not in (race.first, race.second):
            return (tasks := self._table.sets.get(task_id)) is not None and tasks.claimant is worker
        if concedes and race.second:
            self.withdraw_attempts(worker, [task_id])
            return False
        del self._races[task_id]
        if worker is race.first:
            self._revoke_attempt(race, race.second)
            return True
        self._counters["won_second_attempts_total"] += 1
        self._add_budget(1)
        if race.first in race.stalls and worker not in race.stalls:
            stall, _ = race.stalls[race.first]
            reason = (
                f"{race.lane.group.name} {stall.cause} for {stall.duration:.0f} s, "
                f"but not on {worker.info.node_id}"
            )
            self._health.report_overtaken_stall(race.first, race.lane, reason)
        self._revoke_attempt(race, race.first)
        self._table.transfer_claim(self._select_task(race), worker)
        return True

    def withdraw_attempts(self, worker: WorkerRecord, task_ids: Iterable[TaskId] | None = None) -> None:
        """Leave `task_ids`, or all tasks that `worker` is racing for, to their other attempts."""
        racing_ids = list(self._races) if task_ids is None else self._races.keys() & task_ids
        for race in list(filter(None, map(self._get_race, sorted(racing_ids)))):
            if race.second and worker in (race.first, race.second):
                if worker is race.first:
                    self._table.transfer_claim(self._select_task(race), race.second)
                    race.first = race.second
                race.second = None
                race.stalls.pop(worker, None)

    def _get_race(self, task_id: TaskId) -> Race | None:
        """A race ends when its task has changed its claimant or its owner."""
        if (race := self._races.get(task_id)) is None:
            return None
        tasks = self._table.sets.get(task_id)
        owner = tasks.owner if tasks and tasks.claimant is race.first else None
        if owner and owner.calls[task_id].id == race.call_id:
            return race
        self._revoke_attempt(self._races.pop(task_id), race.second)
        return None

    def _is_overdue(self, race: Race) -> bool:
        """Return whether all attempts have stalled for long enough, and another is affordable."""
        task_cost = self._costs.get_cost(race.lane.group.id, may_estimate=False) or 0.0
        return (self._budget >= 1 or race.first.condition.is_quarantined) and all(
            worker in race.stalls and race.stalls[worker][0].duration >= min(task_cost, MAX_STALL_DURATION)
            for worker in filter(None, (race.first, race.second))
        )

    def _select_task(self, race: Race) -> TaskSet:
        return self._table.select_tasks([race.task_id])[0]

    def _revoke_attempt(self, race: Race, worker: WorkerRecord | None) -> None:
        if worker:
            race.stalls.pop(worker, None)
            self._outbox.revocations.setdefault(worker.peer, []).append(race.task_id)

    def _add_budget(self, amount: float) -> None:
        self._budget = min(self._budget + amount, MAX_BUDGET)
