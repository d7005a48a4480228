"""Reports a worker's stalled tasks to their queues, and kills the hung tasks of runs that have ended."""

import asyncio
import os
from collections import deque
from collections.abc import Collection

from recell.execution.protocol import Stall, TaskId
from recell.execution.worker.activity import Activity, ActivityProbe
from recell.execution.worker.claims import Claims
from recell.execution.worker.lease_run import LeaseRun
from recell.execution.worker.reporter import Reporter
from recell.execution.worker.slots import Slots
from recell.rpc.background import BackgroundTasks

SAMPLE_INTERVAL = 0.25
# Until it stalls, a task is sampled after this fraction of its age, but at least once in this many seconds.
SAMPLE_AGE_FRACTION = 0.05
MAX_SAMPLE_INTERVAL = 2.0
# A task is stalled while all but one of this many samples say so.
WINDOW_LENGTH = 4
# With less than this share of one core, a task counts as idle.
MAX_IDLE_CPU_SHARE = 0.01
# The seconds for which a task without a waiting call may be blocked in a file operation, or idle.
ORPHAN_TIMEOUTS = 5.0, 30.0
# The same for one that has changed a real file or used the network, which a kill may leave half done.
UNREPEATABLE_ORPHAN_TIMEOUTS = 60.0, 600.0
ORPHAN_CHECKS_PER_TIMEOUT = 3


class _Observation:
    """The samples of one task in one process. `task_id` is None if the lease has none left."""

    def __init__(self, task_id: TaskId | None, process_id: int, now: float) -> None:
        self.subject = task_id, process_id
        self.stall: Activity | None = None
        self.stall_start_time = self.next_sample_time = self.check_time = self._start_time = now
        self.orphan_check_count = 0
        self.checked_cpu_time = 0.0
        self.probe = ActivityProbe(process_id)
        self._samples: deque[tuple[float, Activity]] = deque(maxlen=WINDOW_LENGTH)

    def add_sample(self, activity: Activity, now: float) -> None:
        self._samples.append((now, activity))
        stalled = [item for item in self._samples if item[1] in (Activity.STARVED, Activity.BLOCKED)]
        is_stalled = len(stalled) >= WINDOW_LENGTH - 1 and len(self._samples) == WINDOW_LENGTH
        if is_stalled and not self.stall:
            self.stall_start_time = stalled[0][0] - SAMPLE_INTERVAL
        self.stall = stalled[-1][1] if is_stalled else None
        interval = min((now - self._start_time) * SAMPLE_AGE_FRACTION, MAX_SAMPLE_INTERVAL)
        self.next_sample_time = now + (0.0 if stalled else interval)


class StallWatch:
    """`runs` is a live view of the worker's leases."""

    def __init__(self, runs: Collection[LeaseRun], claims: Claims, reporter: Reporter, slots: Slots) -> None:
        self._runs = runs
        self._slots = slots
        self._reporter = reporter
        self._own_probe = ActivityProbe(os.getpid())
        self._blocked_count = 0
        self._claims = claims
        self._observations: dict[LeaseRun, _Observation] = {}
        self._background = BackgroundTasks()

    async def check_tasks(self) -> None:
        """Call this every SAMPLE_INTERVAL."""
        await self._check_runs()
        await self._check_reports()

    async def _check_reports(self) -> None:
        """The worker's own threads hash the inputs of finished tasks, and may hang on them too."""
        now = asyncio.get_running_loop().time()
        late_reports = [
            (report, now - start_time)
            for report, start_time in self._reporter.resolving.items()
            if now - start_time > SAMPLE_INTERVAL and len(report.revoked_ids) < len(report.records)
        ]
        is_blocked = bool(late_reports) and await asyncio.to_thread(self._own_probe.has_blocked_thread)
        self._blocked_count = self._blocked_count + 1 if is_blocked else 0
        for report, duration in late_reports if self._blocked_count >= WINDOW_LENGTH else ():
            for task_id in report.records.keys() - report.revoked_ids:
                self._claims.report_stall(Stall(task_id, duration, Activity.BLOCKED.value))

    async def _check_runs(self) -> None:
        """A task is first sampled when two calls have seen it."""
        now = asyncio.get_running_loop().time()
        previous, self._observations = self._observations, {}
        due: dict[LeaseRun, _Observation] = {}
        for run in self._runs:
            if subject := run.find_running_process():
                observation = previous.get(run)
                if observation is None or observation.subject != subject:
                    observation, run.stall = _Observation(*subject, now), None
                elif now >= observation.next_sample_time:
                    due[run] = observation
                self._observations[run] = observation
        if not due:
            return
        cpu_share = self._slots.cpu_share
        activities = await asyncio.to_thread(
            lambda: [item.probe.take_sample(now, cpu_share) for item in due.values()]
        )
        for (run, observation), activity in zip(due.items(), activities, strict=True):
            if run.find_running_process() == observation.subject:
                observation.add_sample(activity, now)
                self._apply_observation(run, observation, now)

    def _apply_observation(self, run: LeaseRun, observation: _Observation, now: float) -> None:
        (task_id, _), run.stall = observation.subject, observation.stall
        if run.stall:
            run.release_waiting_tasks()
        if task_id is None:
            return
        if run.stall:
            self._claims.report_stall(Stall(task_id, now - observation.stall_start_time, run.stall.value))
        timeouts = (
            ORPHAN_TIMEOUTS if self._claims.table.is_repeatable(task_id) else UNREPEATABLE_ORPHAN_TIMEOUTS
        )
        timeout = timeouts[run.stall is not Activity.BLOCKED]
        if (elapsed := now - observation.check_time) < timeout / ORPHAN_CHECKS_PER_TIMEOUT:
            return
        is_idle = observation.probe.cpu_time - observation.checked_cpu_time < MAX_IDLE_CPU_SHARE * elapsed
        observation.check_time, observation.checked_cpu_time = now, observation.probe.cpu_time
        if run.stall is Activity.BLOCKED or (is_idle and not run.has_nested_tasks):
            self._background.start_task(self._check_orphan(run, observation, task_id))
        else:
            observation.orphan_check_count = 0

    async def _check_orphan(self, run: LeaseRun, observation: _Observation, task_id: TaskId) -> None:
        """A later run's call may wait for an idle task, which can still finish. Not so for a blocked one."""
        is_blocked = observation.stall is Activity.BLOCKED
        is_orphan = await (self._claims.has_run_ended if is_blocked else self._claims.has_no_waiter)(task_id)
        observation.orphan_check_count = observation.orphan_check_count + 1 if is_orphan else 0
        if observation.orphan_check_count > ORPHAN_CHECKS_PER_TIMEOUT:
            run.kill_task(task_id, "made no progress after its run had ended")
