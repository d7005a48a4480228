# An interrupt took 18 s while every store node was down

**Found by** the independent test of the fixes to nested tasks and signals.

**Symptom.** The client exited after 18 s instead of 3 s.

**Cause.** It waited 15 s for a failover, to cancel its calls at the new primaries.

**Fix.** It waits only if some store node answers within 1 s.

**Test.** `test_interrupt_waits_for_no_failover_while_every_store_is_down` in `tests/execution/test_worker_faults.py`.

**Cost.** If no store node answers, the exit takes up to 2 s longer, and the running tasks finish as those of a dead client do.
