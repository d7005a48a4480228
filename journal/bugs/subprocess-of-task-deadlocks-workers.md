# Open: tasks whose subprocesses submit tasks deadlock the workers

**Found by** the independent test of the core.

**Symptom.** With one such task in every slot, no user's task starts.

**Cause.** The subprocess has no TaskContext, so its wait frees no slot, and its calls have depth 0.

**Fix.** None was attempted. The subprocess would need a channel to the worker. Refusing its calls would break the programs
that work because a slot is free.

**Test.** `tests/known_bugs/scripts/execution/subprocess_of_parent_task_deadlocks_workers.py`, expected to fail.

**Cost.** There is no fix.
