# An update through `r+` or SQLite was repeated after a worker's loss

**Found by.** The independent check of clients' histories.

**Symptom.** A task incremented a counter through `r+`, and its worker was killed. The second attempt incremented it again before the call failed.

**Cause.** An open with `O_RDWR` may only read, so the worker allowed it to every attempt.

**Fix.** Before its first such open of each file, an attempt stores the file's signature in the index, under its call and each ancestor's. A later
attempt that finds another signature is refused before the open. HDF5's open is recorded only once HDF5 goes on to use the descriptor.
If the signature hides the change, as whole-second times can, the call still fails only after the repeated update.

**Test.** `test_read_write_update_is_not_repeated_after_a_lost_worker` and `test_sqlite_query_runs_again_after_a_lost_worker` in
`tests/execution/test_worker_faults.py`.

**Cost.** One durable index write for each file that a task opens for reading and writing. After a worker's loss, a task that only queries
a database fails if another process has changed that database since the first attempt.
