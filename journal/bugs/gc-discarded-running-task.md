# A GC cycle discarded a running task's result

**Found by** the independent test of the cluster under faults.

**Symptom.** A task that a second user awaited started over after its first submitter left.

**Cause.** The report had the epoch of the lease, which the store refused.

**Fix.** The worker confirms the result's blobs under the current epoch and reports again.

**Test.** `test_running_task_outlives_the_session_that_started_it` in `tests/gc/test_references.py`.

**Cost.** Further requests only after a refusal.
