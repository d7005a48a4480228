# An interrupt left nested tasks running

**Found by** the independent test of the core.

**Symptom.** Endless nested tasks kept every slot after their parent was cancelled.

**Cause.** Queues took the killed parent for a dead client, whose running tasks finish.

**Fix.** A worker that kills a parent for a queue's revocation, or for a limit in its last attempt, tells all queues to cancel the calls
of that attempt. The nested tasks of a crashed or lost parent still finish for its next attempt.

**Test.** `test_killed_parent_cancels_only_its_own_unshared_tasks` in `tests/execution/test_task_queue.py`, and
`tests/execution/regressions/interrupt_leaves_nested_tasks_running.py`.

**Cost.** The new method `queue.cancel_nested`.
