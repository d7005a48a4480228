# A client's disconnection killed its unstaged tasks

**Found by.** The independent test of the fixes to tasks.

**Symptom.** After a client's exit, a file that its task was rewriting stayed empty, or a lock stayed behind. A store's restart failed
the task of a suspended client.

**Cause.** The attempted fix of [another bug](task-of-killed-client-overwrote-later-output.md) killed such tasks at an arbitrary point.

**Fix.** That attempt is undone.

**Test.** `tests/outputs/regressions/client_exit_kills_task_during_rewrite.py` and `tests/execution/regressions/failover_kills_task_of_paused_client.py`.

**Cost.** The other bug is open again.
