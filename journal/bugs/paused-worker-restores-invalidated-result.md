# A worker that resumes after `invalidate` publishes its outdated result, and the next run reuses it

**Found by** an independent test of the cluster under faults.

**Trigger.** A worker pauses during a task, and the run finishes on another worker. The user corrects an unobserved input and runs `recell
invalidate`. The worker returns before the next run.

**Cause.** `discard_tasks` only removes the entries. The lease that was reassigned is not fenced, so its worker's publish finds an empty key and
becomes the saved result (execution/worker/results.py, `EntryLists.add_entry`).

**Fix and test.** See [paused-worker-undoes-invalidate](paused-worker-undoes-invalidate.md).
