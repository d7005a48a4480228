# A paused worker published a result from before `invalidate`

**Found by** the independent check of request histories.

**Trigger.** A worker paused during a task, another finished it, the user invalidated it, and the first worker resumed.

**Effect.** The outdated result became the saved one.

**Cause.** The queue committed any reported result. A claim is no fence, because a worker that reconnects claims its tasks again.

**Fix.** A result whose own call no longer waits is dropped if its key has a discarded entry.

**Cost.** A task that was invalidated before, and whose client disconnects while it runs, executes again in the next run.
After a failover, [its own call still gets the result](attempt-after-invalidate-is-dropped.md).

**Test.** `tests/invalidation/regressions/paused_worker_restores_invalidated_result.py`.
