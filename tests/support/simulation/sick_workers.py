"""What a sick machine does to a simulated task, and what the worker's StallWatch would report of it."""

import asyncio
import random

from recell.execution.messages import Failure
from recell.execution.protocol import Stall, TaskFailure
from recell.execution.worker.stall_watch import SAMPLE_INTERVAL, WINDOW_LENGTH
from tests.support.simulation.loop import get_time

SICKNESSES = ("failing", "crashing", "hung", "slow")
SLOWDOWN = 20
FAILURE_DURATION = 0.005


class SickWorkers:
    """`sicknesses` has one of SICKNESSES for each sick worker, by name."""

    def __init__(self, generator: random.Random) -> None:
        self.sicknesses: dict[str, str] = {}
        self._random = generator

    async def run(self, names: list[str], duration: float) -> None:
        """Make up to three of the workers `names` sick at a time, for `duration` seconds."""
        deadline = get_time() + duration
        while get_time() < deadline:
            sick_names = self._random.sample(names, self._random.randint(0, 3))
            self.sicknesses = {name: self._random.choice(SICKNESSES) for name in sick_names}
            await asyncio.sleep(self._random.uniform(0.5, 6))
        self.sicknesses = {}

    async def suffer_sickness(self, name, task_id, links, task_duration) -> tuple[bool, TaskFailure | None]:
        """Return whether the attempt goes on to its task (a revoked one does not), or its failure."""
        sickness, start_time = self.sicknesses.get(name), get_time()
        if sickness in ("failing", "crashing"):
            await asyncio.sleep(FAILURE_DURATION)
            failure = Failure("Input/output error", system_error="OSError 5" if sickness == "failing" else "")
            return False, TaskFailure(task_id, failure, crashed=sickness == "crashing")
        record = links.claims.table.records.get(task_id)
        delay = float("inf") if sickness == "hung" else (SLOWDOWN - 1) * task_duration
        while self.sicknesses.get(name) in ("hung", "slow") and get_time() - start_time < delay:
            await asyncio.sleep(SAMPLE_INTERVAL)
            if links.claims.table.records.get(task_id) is not record:
                return False, None
            if (duration := get_time() - start_time) >= WINDOW_LENGTH * SAMPLE_INTERVAL:
                links.claims.report_stall(Stall(task_id, duration, "stalled"))
        return True, None
