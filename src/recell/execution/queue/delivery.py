"""Gives calls their outcomes, and removes them from the table."""

from recell.execution.messages import Failed, Failure, Outcomes, Saved
from recell.execution.protocol import GroupId, TaskId
from recell.execution.queue.outbox import Outbox
from recell.execution.queue.records import TaskSet, TaskState, Waiter
from recell.execution.queue.task_table import TaskTable
from recell.formats.content import get_size
from recell.formats.entry import Entry


class Delivery:
    def __init__(self, table: TaskTable, outbox: Outbox) -> None:
        self._table = table
        self._outbox = outbox

    def deliver_entries(
        self, tasks: TaskSet, group_id: GroupId, entries_by_id: dict[TaskId, list[Entry]], is_claimant: bool
    ) -> None:
        """Unless the reporting worker `is_claimant`, its attempt may have begun before any waiting call."""
        owner = tasks.owner if is_claimant else None
        node_id = tasks.claimant.info.node_id if owner and tasks.claimant else ""
        if owner:
            lane, entries = owner.batch.lane, entries_by_id[next(iter(tasks.ids))]
            lane.max_result_size = max(lane.max_result_size or 0, get_size(entries[-1].result))
        self._table.set_state(tasks, TaskState.FINISHED)
        is_attributed = False
        for waiter in list(tasks.waiters):
            executed = not is_attributed and waiter.batch.lane.group.id == group_id
            is_attributed |= executed
            first_id = waiter.batch.first_call_id
            outcomes = [
                Saved(call.id - first_id, entries_by_id[task_id], executed, executed and waiter is not owner)
                for task_id, call in waiter.calls.items()
            ]
            for outcome in outcomes if waiter is owner else ():
                if outcome.entries[-1].observations:
                    outcome.worker = node_id
            self.answer_waiter(waiter).saved += outcomes

    def deliver_failure(self, owner: Waiter, failure: Failure) -> None:
        """Fail `owner`, and the calls of its group that were waiting when the attempt began.

        Nobody checks the inputs of a failure. In another view, or at a later time, the tasks may succeed.
        """
        tasks, group_id = owner.tasks, owner.batch.lane.group.id
        owner.batch.lane.has_failed_calls = True
        for waiter in list(tasks.waiters):
            if waiter is owner or (waiter.precedes_attempt and waiter.batch.lane.group.id == group_id):
                self.answer_waiter(waiter).failed += [
                    Failed(waiter.get_index(task_id), failure) for task_id in tasks.ids
                ]
        tasks.failure_count = tasks.crash_count = 0
        tasks.failed_attempts, tasks.needs_confirmation = (), False

    def answer_waiter(self, waiter: Waiter) -> Outcomes:
        """Remove `waiter`, and return the batch of outcomes to which the caller adds its outcomes."""
        self._table.remove_waiter(waiter)
        return self._outbox.get_update(waiter.batch).outcomes
