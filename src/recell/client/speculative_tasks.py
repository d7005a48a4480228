"""Submitting tasks before the inputs of earlier cells are confirmed (notebook/speculation.py).

The result of a task is right for its fingerprint even if its arguments are outdated, so it is saved as usual.
But the task must have no effect. Its worker therefore denies every write and connection, and then reports a
failure. After any failure, the rest of the submission waits for the confirmation and is submitted normally.

The confirmation does not reach a running task, and a task that is denied a write after an hour would have
wasted that hour. So once the inputs are confirmed, only quick tasks stay speculative.
"""

import asyncio
import itertools
from concurrent.futures import Future

from msgspec.structs import replace

from recell.client.batch_workers import REQUEST_VARIABLE
from recell.execution.messages import Outcomes, TaskGroup
from recell.execution.submission import Submission

# After the confirmation, tasks are repeated if none finishes for this many seconds while some are running.
PROGRESS_INTERVAL = 1.0
MAX_INTERVAL_COUNT = 20


def make_speculative_group(group: TaskGroup) -> TaskGroup | None:
    """Return `group` with its effects denied, or None if submitting it is itself an effect."""
    if not group.cache or group.worker_owner or group.view.environ.get(REQUEST_VARIABLE):
        return None
    return replace(group, view=replace(group.view, is_speculative=True), retries=0)


class SpeculativeCalls:
    """Follows one speculative submission. `unanswered` has the indexes of the calls that have no outcome."""

    def __init__(self, call_count: int) -> None:
        self.unanswered = set(range(call_count))
        self.submission: Submission | None = None
        self._has_ended = asyncio.Event()

    def filter_outcomes(self, outcomes: Outcomes) -> Outcomes:
        """Return those of `outcomes` that stand."""
        answers = itertools.chain(outcomes.saved, outcomes.volatile, outcomes.input_missing)
        self.unanswered.difference_update(item.index for item in answers)  # type: ignore[attr-defined]
        if outcomes.failed or not self.unanswered:
            self._end_submission()
        return replace(outcomes, failed=[])

    async def wait_for_end(self, confirmation: "Future[None]") -> None:
        """Return when the `unanswered` calls are to be submitted normally."""
        await asyncio.shield(asyncio.wrap_future(confirmation))
        for _ in range(MAX_INTERVAL_COUNT):
            if self.submission is None or not self.submission.pending_count:
                break
            unanswered_count, running_count = len(self.unanswered), self.submission.running_count
            try:
                await asyncio.wait_for(self._has_ended.wait(), PROGRESS_INTERVAL)
            except TimeoutError:
                if running_count and len(self.unanswered) == unanswered_count:
                    break
        self._end_submission()

    def _end_submission(self) -> None:
        self._has_ended.set()
        if self.submission and self.submission.pending_count:
            self.submission.cancel()
