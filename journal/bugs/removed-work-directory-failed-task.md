# A task that removed or renamed its work directory failed

**Found by** the independent test of recent fixes.

**Symptom.** With under 1 GiB free in the worker's `TMPDIR`, the task failed with "staging directory ... was removed".

**Cause.** Its files had been staged in the work directory, whose absence was taken for a cleanup of `TMPDIR`.

**Fix.** That check applies only to an area in `TMPDIR`.

**Test.** `tests/outputs/regressions/task_that_removes_its_work_directory_fails.py`.

**Cost.** None is known.
