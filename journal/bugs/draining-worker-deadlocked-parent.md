# A draining worker never finished a parent task

**Found by** the independent test of the core.

**Symptom.** The only worker received SIGTERM, and its task then waited forever for a nested one.

**Cause.** A draining worker accepted no lease.

**Fix.** While it runs a parent, it accepts more deeply nested tasks.

**Test.** `tests/execution/regressions/draining_workers_deadlock_parent_tasks.py`.

**Cost.** Those may be tasks of other workers' parents, which lengthens the drain.
