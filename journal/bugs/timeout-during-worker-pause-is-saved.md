# A cell that catches the timeout of its own task is saved, so a paused worker changes the answer for good

**Found by** an independent test of Jupyter under faults.

**Trigger.** A cell collects `ref.result(timeout=5)` and skips the tasks that time out. The worker is paused meanwhile. The tasks finish once it
resumes, and the cell is saved with an empty list. Every later run restores that list. The control does not pause the worker.

**Cause.** client/results.py counts an expired wait in `poll_count`, but only notebook/jupyter/early_reads.py reads that count, and only for the Refs
of earlier cells. `refs._require_done` does not mark the cell as volatile.

**Fix.** An expired timeout of `result`, `RefList.wait`, an executor's futures and `map`, or Dask's futures, `wait` and `as_completed` makes the work volatile.

**Cost.** A cell with a progress loop over `wait(timeout)` executes once more, with its tasks reused.

**Test.** `tests/execution/regressions/timeout_during_worker_pause_is_saved.py`.
