# A store's restart or join failed tasks that append to a file

**Found by** the independent test of the core.

**Symptom.** A map failed with "may have been applied twice", although no worker was lost.

**Cause.** A client withdraws a whole batch when one of its keys moves. A volatile outcome that arrived meanwhile was dropped, and
an attempt that opened a further file was killed. The next attempt found the first one's marker.

**Fix.** An attempt that modified a file stores its result beside its marker. The call's next attempt reports that result, and is
killed before its first change. An attempt with a marker waits up to 5 s for its withdrawn call.

**Tests.** `test_lost_outcome_of_an_appending_task_is_reported_by_the_next_attempt`,
`test_joining_store_fails_no_task_that_appends_to_several_files`, and `tests/execution/regressions/store_restart_fails_logging_tasks.py`.

**Cost.** One small upload and one more index commit for each task that modifies a file in place.

**Left.** Concurrent attempts, exceptions and nested tasks needed [a further fix](failover-ran-two-attempts-of-a-call.md).
