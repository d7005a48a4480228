# Open: `%%recell force` reaches the tasks of an earlier cell's process pool

**Found by** the independent test of the fixes to the task queue.

**Symptom.** A task that the pool submits during an unrelated forced cell executes again, so one call has two results. Its nested calls fail once that
cell has ended. This is a regression of [another fix](force-keeps-tasks-of-forked-process.md).

**Cause.** `Session.add_batch` applies the shared force id to every forked process, whichever cell gave it the work, and the forced cell does not wait
for those tasks.

**Why it is open.** It was found after the last fixes of this release. No attempt is recorded.

**Test.** `tests/known_bugs/scripts/invalidation/force_fails_task_of_background_process.py`, also with `--flat`, expected to fail.

**Cost.** There is no fix.
