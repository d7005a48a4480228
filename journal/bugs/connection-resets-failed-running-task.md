# Connection resets failed a running task

**Found by** the independent test of the core.

**Symptom.** After five resets, a task on a healthy worker failed with "was running on 5 workers when they were lost".

**Cause.** The queue counted each closed connection as a lost worker.

**Fix.** It takes the count back when a worker claims the task again.

**Test.** `test_reconnecting_worker_does_not_count_as_lost`.

**Cost.** None.
