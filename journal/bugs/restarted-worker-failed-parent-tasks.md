# After a worker's restart, every task that submits tasks failed

**Found by** the independent test of the core. 0.2.0 has the bug too.

**Symptom.** On Python 3.11, some task imported asyncio, as Dask's `compute` does. After the next restart of the worker, each
parent task raised "Timeout should be used inside a task". Further restarts did not help.

**Cause.** The worker saved its preloaded modules in sorted order, so the next fork server imported `_asyncio` before `asyncio`.
That import is circular, and leaves `asyncio.current_task` returning None.

**Fix.** The list keeps the order in which the fork servers received the names. It has a new file name, so that a sorted list of
an earlier release is ignored.

**Test.** `tests/execution/regressions/restarted_worker_fails_every_parent_task.py`, and `tests/execution/test_preload_history.py`.

**Cost.** A worker's first start after the upgrade preloads nothing.
