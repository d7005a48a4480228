# A store restart repeated nested tasks that had been invalidated or forced

**Found by** the independent test of the fixes to nested tasks and signals.

**Symptom.** Each running nested task executed twice, although its worker was alive.

**Cause.** The queue took every resubmitted nested call for that of an obsolete parent, and dropped its result.

**Fix.** Before it drops such a result, the queue asks all queues whether the call of the outermost ancestor still waits. If it
does, the result is saved, as that of a client's own call is.

**Test.** `tests/invalidation/regressions/store_restart_repeats_invalidated_nested_tasks.py`, also with `--force`.

**Cost.** The new method `queue.select_running_calls`. If no queue has that call within 2 s, the nested task still runs again.
