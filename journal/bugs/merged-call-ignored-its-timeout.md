# A call with a timeout waited forever for another call's attempt

**Found by** the independent test of the core.

**Symptom.** A killed run left an endless task. The user corrected its input and added `timeout=5`, and the run hung.

**Cause.** A worker enforces only the timeout of the call for which it leased the task.

**Fix.** Once a call has waited for its timeout for an attempt that has no limit as strict, it gets its own execution. The earlier
attempt is killed if no other call waits.

**Test.** `test_timeout_limits_the_wait_for_another_calls_attempt` in `tests/execution/test_task_queue.py`, and
`tests/execution/regressions/call_joins_attempt_of_killed_run.py --timeout`.

**Cost.** `EncodedGroup` has two new fields. Such a task can run twice at once. A forced call keeps waiting while another map
waits too, because the earlier attempt could commit first.
