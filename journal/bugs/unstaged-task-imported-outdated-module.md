# A task that had left staging imported the previous version of a module that it wrote

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A task appends to a log, writes `parameters.py` and imports it.

**Effect.** It got the values of the previous run.

**Cause.** The task compared its staged file with the real one. Without staging they are one file.

**Fix.** The function's trailer has the digest of the source that the client imported. The task repeats the import if it has staged the file or the file's signature has changed since the task began, and the content differs from that digest.

**Test.** `tests/execution/regressions/unstaged_task_imports_outdated_module.py`.

**Cost.** One untraced `stat` for each task and each module that the client imported for it.
