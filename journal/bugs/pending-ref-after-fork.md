# A pending Ref hung in a forked process

**Found by** the independent test of tasks.

**Trigger.** A script read the Refs of a running map in a `multiprocessing.Pool`.

**Effect.** `result()` never returned.

**Cause.** The child has no I/O thread to complete the column.

**Fix.** Waiting in another process than the submitter raises an error that says to wait before the fork.

**Test.** `tests/execution/regressions/pending_ref_hangs_in_forked_process.py`.

**Cost.** A program must wait for its Refs before it forks, or it fails.
