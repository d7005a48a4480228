# An interrupt during a failover killed no task

**Found by** the independent test of the core.

**Symptom.** The task of an interrupted run kept its slot, because its store node was paused.

**Cause.** CANCEL went once to the old primary, and the worker claimed the task at the new one.

**Fix.** The client awaits an acknowledgement. Without one, it cancels the calls by id at their new primaries. A queue
remembers the latest 50,000 of those ids. A review for races showed that a worker which claimed its task there over 0.25 s later was otherwise missed.

**Test.** `test_cancellation_after_a_failover_revokes_only_its_own_unshared_tasks` and
`test_cancellation_revokes_a_claim_that_moves_after_it` in `tests/execution/test_task_queue.py`, and
`tests/execution/regressions/interrupt_during_failover_is_lost.py`.

**Cost.** The new method `queue.cancel_calls`, and one round trip per cancelled batch. During a failover, an interrupted client
exits up to 15 s later.
