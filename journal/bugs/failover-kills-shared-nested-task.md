# Open: a failover kills the shared nested tasks of a cancelled parent

**Found by** the independent test of the fixes to the task queue.

**Symptom.** A parent is cancelled while another script waits for its nested tasks. If a store node dies within 60 s, those tasks start again. This is
a regression of [another fix](failover-lost-nested-cancellation.md).

**Cause.** `TaskQueue.restore_parent_attempts` cancels a moved claim that has no waiters, although the worker usually reaches the new primary before
the client resubmits.

**Why it is open.** It was found after the last fixes of this release. No attempt is recorded.

**Test.** `tests/known_bugs/scripts/execution/failover_kills_shared_nested_task.py`, expected to fail.

**Cost.** There is no fix.
