# A task's Dask seed or CPU affinity reached later tasks

**Found by** the independent test of Dask.

**Trigger.** A task called `dask.array.random.seed` or `os.sched_setaffinity`.

**Cause.** Neither was reset or compared between tasks.

**Fix.** Dask's global generators are discarded after each task. A changed affinity ends the process, for one system call in each
comparison.

**Test.** `tests/execution/regressions/task_setting_reaches_later_task.py`.
