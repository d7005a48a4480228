# Each retry of a parent started its nested task again

**Found by** the independent test of the fixes to nested tasks and signals.

**Symptom.** A parent with `timeout=5, retries=3` never received the result of a nested task of 7 s.

**Cause.** The worker cancelled the nested calls after every timeout, although a retry would have joined them.

**Fix.** A lease names the tasks that are in their last retry. A limit cancels nested calls only if no retry follows.

**Test.** `test_nested_task_is_cancelled_only_after_the_last_timeout_of_its_parent` in `tests/execution/test_worker_faults.py`,
and `tests/execution/regressions/retry_of_parent_restarts_nested_task.py`.

**Cost.** The new field `Lease.last_retry_ids`. A retry [waits for a limited time](retry-of-parent-waited-forever.md)
if the nested tasks hold every slot.
