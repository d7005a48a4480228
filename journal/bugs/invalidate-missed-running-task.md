# `invalidate` missed a task that was still running

**Found by** the independent test of the fixes to nested tasks.

**Symptom.** A task outlived its crashed parent, and saved a stale result after `invalidate`.

**Cause.** A running task has neither an entry nor an indexed tree.

**Fix.** The command asks the queues which unfinished calls are claimed, says so, and waits for them before it reads their entries.
It discards only after the whole traversal, so an interrupted command can be repeated.

**Still open.** A queue does not know a claim while its worker is disconnected, or just after a failover. No fix was attempted.
`history/invalidate_misses_task_of_paused_worker.py` is expected to fail.

**Test.** `test_invalidate_discards_the_result_of_a_task_that_is_still_running`.

**Cost.** The new method `queue.are_claimed`. `invalidate` takes as long as such a task, also if another run submitted it again.
