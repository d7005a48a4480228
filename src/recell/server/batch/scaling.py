"""Decides how many worker jobs to submit or cancel, without I/O."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from recell.server.batch.schedulers import JobState


class ScalingDecision(NamedTuple):
    submit_count: int
    cancel_job_ids: list[str]


class ScalingPolicy:
    """Keeps enough jobs pending or starting to give each queued task a slot.

    Only pending jobs are cancelled. A running worker exits by itself when it is idle, so no allocation
    leaks if the process that scales them dies.
    """

    def __init__(self, slots_per_job: int, min_job_count: int, max_job_count: int) -> None:
        self._slots_per_job = slots_per_job
        self._min_job_count = min_job_count
        self._max_job_count = max_job_count
        self._connected_job_ids: set[str] = set()
        self._unconnected_job_ids: set[str] = set()
        self.failed_job_count = 0
        """The number of jobs that ended without connecting, since the last one that connected."""

    def decide_changes(
        self, queued_task_count: int, jobs: Mapping[str, JobState], connected_job_ids: Collection[str]
    ) -> ScalingDecision:
        if self._unconnected_job_ids.intersection(connected_job_ids):
            self.failed_job_count = 0
        self._unconnected_job_ids.difference_update(connected_job_ids)
        self.failed_job_count += len(self._unconnected_job_ids - jobs.keys())
        # A draining worker has disconnected, but it must not count as capacity that is about to arrive.
        self._connected_job_ids = self._connected_job_ids.union(connected_job_ids) & jobs.keys()
        suspended_job_ids = {job_id for job_id, state in jobs.items() if state == "suspended"}
        occupied_count = len(self._connected_job_ids | suspended_job_ids)
        target_count = occupied_count + math.ceil(queued_task_count / self._slots_per_job)
        shortfall = min(max(target_count, self._min_job_count), self._max_job_count) - len(jobs)
        newest_pending = [job_id for job_id, state in jobs.items() if state == "pending"][::-1]
        cancel_job_ids = newest_pending[: max(0, -shortfall)]
        # Only own submissions count as failures: another scaler may cancel its jobs at any time.
        self._unconnected_job_ids &= jobs.keys() - self._connected_job_ids - set(cancel_job_ids)
        return ScalingDecision(max(0, shortfall), cancel_job_ids)

    def record_submission(self, job_id: str) -> None:
        self._unconnected_job_ids.add(job_id)
