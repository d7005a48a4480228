# A nested task could not see its parent's temporary directory

**Found by** the independent test of tasks.

**Trigger.** A task passes a path in its `TemporaryDirectory` to a task.

**Effect.** FileNotFoundError.

**Cause.** A submission kept staging if all outputs were temporary.

**Fix.** It keeps staging only if they have been removed again.

**Test.** `tests/outputs/regressions/nested_task_cannot_see_temporary_directory.py`.

**Cost.** A task that submits tasks while it has a temporary file is volatile.
