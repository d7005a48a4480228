# A parent that waited on several threads kept its slot

**Found by** the independent check of request histories.

**Trigger.** Each task of a map waited for nested tasks from a pool of two threads.

**Effect.** The cluster stopped for every user.

**Cause.** The first thread to wake took the slot back while the other still waited.

**Fix.** Waits are counted, as for [futures](executor-in-task.md).

**Test.** `tests/execution/regressions/threads_of_parent_task_deadlock_workers.py`.

**Cost.** A parent's other threads can run while its slot is free, so a worker can be briefly oversubscribed; not measured.
