# Invalidation kept a result that had replaced the checkpoint's

**Found by** the independent test of the cluster under faults.

**Symptom.** `invalidate` reported success, and the next run reused a stale result.

**Cause.** It removed only entries equal to those of the checkpoint.

**Fix.** It removes the entry of each fingerprint and variant, and the tasks of those entries.

**Test.** `test_invalidation_discards_a_result_that_replaced_the_checkpoints` in `tests/gc/test_references.py`.

**Cost.** None expected; not measured.
