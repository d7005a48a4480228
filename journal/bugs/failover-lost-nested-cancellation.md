# A failover lost the cancellation of nested tasks

**Found by** the independent test of the core.

**Symptom.** Nested tasks kept their slots, because their store node was paused when their parents were cancelled.

**Cause.** A claim that moved to a new primary did not name its parent's attempt, and no queue remembered the cancelled attempts.

**Fix.** The worker names the parents of the claims that it moves. A queue remembers cancelled attempts for 60 s.

**Test.** `test_cancellation_of_a_parent_revokes_a_moved_claim`, and `tests/execution/regressions/failover_loses_cancellation_of_nested_tasks.py`.

**Cost.** The new method `queue.restore_parents`. A nested task that another call shares starts again if its claim moves within
those 60 s, and before that call is resubmitted.
