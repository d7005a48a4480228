# A restart of the store nodes failed a task's first nested call

**Found by** the independent test of the core.

**Symptom.** The nodes were down for 6 s. The run failed, or the parent caught the error and its fallback was saved.

**Cause.** A task's first nested call opens a session, which gave up on refused connections after 3 s and marked nothing volatile.

**Fix.** In a task, connecting is retried for 120 s, like a request. Work that fails to get a session is volatile.

**Test.** `tests/execution/regressions/store_restart_fails_running_parent_task.py`.

**Cost.** Such a task keeps its slot during the outage.
