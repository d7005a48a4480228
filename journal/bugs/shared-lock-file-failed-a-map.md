# A shared lock file or WAL index failed a map

**Found by** the independent test of the fixes since 0.2.0.

**Trigger.** The tasks of a map create and remove one lock file, or query one SQLite database in WAL mode.

**Effect.** InputMismatchError, or "another process changed".

**Cause.** The presence of the lock, `-wal` or `-shm` was an input, which another task changed before the client checked it. The removal of
one that another task had created was staged.

**Fix.** A result lists such files in `Effects.shared_subjects`, and their changes do not reject the execution for which the client waited.
They still prevent reuse. Removing a file that the task has opened for update ends staging.

**Test.** `test_result_stands_although_another_process_has_created_its_lock_file` and `test_tasks_query_one_database_in_wal_mode` in
`tests/outputs/test_unstaged_changes.py`.

**Cost.** Concurrent queries in WAL mode are mostly volatile.
