# A cell restored what an invalidated task had printed

**Found by** the independent test of the core.

**Symptom.** Another notebook recomputed the task, with an equal return value and other output. The cell still showed the old output.

**Cause.** A task tree had the hash of a task's effects only if they included files.

**Fix.** It has the hash of any effects.

**Test.** `tests/invalidation/regressions/invalidated_task_output_is_restored.py`.

**Cost.** 34 bytes per task that prints. A cell executes again if one of its tasks was recomputed with other output.
