# A failover repeated tasks that had once been invalidated

**Found by** the independent test of the cluster under faults.

**Symptom.** A store node died while the client was suspended. Tasks that finished meanwhile executed again if an earlier result of
theirs had been invalidated.

**Cause.** The new queue had no waiting call, so it could not tell these attempts from [ones that precede the invalidation](paused-worker-undoes-invalidate.md).

**Fix.** The queue holds such a result in memory with the id of its call, and commits it when that call is submitted again. Any other
call discards it.

**Test.** `test_late_result_of_an_invalidated_task_goes_only_to_its_own_call`.

**Cost.** A node holds up to 50,000 entries. A second failover, or a proxied call, still repeats the task, whose result was never saved.
