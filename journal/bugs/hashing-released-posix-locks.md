# Hashing a file released the notebook's locks on it

**Found by** the independent test of open handles.

**Trigger.** A cell keeps a connection to an existing SQLite database in WAL mode, and other processes commit to it in turn with the notebook.

**Effect.** A committed row was lost. With a rollback journal, another process could write during the notebook's transaction.

**Cause.** The kernel opened the database to hash it. Closing any descriptor of a file releases all POSIX locks of the process on that file.

**Fix.** The code that hashes, stores or searches a user's file opens it through `formats/file_locks.py`. If the file has a record lock and
the process has another descriptor of it, the descriptor is retained and reused. A later read of any file closes it once the lock is gone.

**Test.** `tests/notebook/test_record_locks.py`, and `tests/outputs/regressions/sqlite_connection_loses_its_locks.py` with and without `--transaction`.

**Cost.** One `F_OFD_GETLK` for each file read, which is a request to the server on NFS.

**Not covered.** A lock that another thread takes between that query and the close. Systems without `F_OFD_GETLK`.
`test_hashing_keeps_a_lock_that_no_query_reports` simulates both, and is expected to fail.

**Attempts.** None is recorded for what remains open.
