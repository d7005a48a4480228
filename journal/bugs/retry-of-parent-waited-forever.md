# The retry of a timed-out parent waited forever

**Found by** the independent test of the fixes to nested tasks, from the code.

**Symptom.** With one slot, a parent with `timeout=3, retries=1` and an endless nested task had not failed after 120 s.

**Cause.** Nested tasks [keep running for the retry](retry-of-parent-restarted-nested-task.md), which needs one of their slots.

**Fix.** The worker cancels the attempt's nested calls after `timeout` × `retries` + 10 s. A task that a retry has joined continues.

**Test.** `test_retry_of_a_parent_starts_although_its_endless_nested_task_holds_every_slot`.

**Cost.** A retry that is queued for longer than that starts the nested task again.

**Still open.** The independent test of this fix showed that cost: a healthy nested task holds every slot for that long, and the retry then
times out. `tests/known_bugs/scripts/execution/queued_retry_loses_nested_tasks.py` is expected to fail. No fix was attempted. A worker cannot tell that task from an
endless one, so removing the timer restores the hang. With three workers the same program also fails, after one execution of the nested task.
