# A store that returned after 120 s failed queued tasks

**Found by** the independent test of the cluster under faults.

**How it showed.** "The task queues were unavailable for 120 s", after a failover of one second.

**Cause.** Only an update ended an outage, and calls that stay queued get none. Two routing changes counted as one long outage.

**Fix.** An outage also ends once a queue has held a batch for 10 s. Ending it at the acceptance would retry for ever against a
queue that accepts and then fails.

**Test.** `test_queued_tasks_survive_a_store_that_returns_after_the_retry_timeout`.

**Cost.** None.
