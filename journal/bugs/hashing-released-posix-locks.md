# Hashing a file released the notebook's locks on it

**Found by** the independent test of open handles.

**Trigger.** A cell keeps a connection to an existing SQLite database in WAL mode, and other processes commit to it in turn with the notebook.

**Effect.** A committed row was lost. With a rollback journal, another process could write during the notebook's transaction.

**Cause.** The kernel opened the database to hash it. Closing any descriptor of a file releases all POSIX locks of the process on that file.

**Fix.** The code that hashes, stores or searches a user's file opens it through `formats/file_locks.py`. If the file has a record lock and
the process has another descriptor of it, the descriptor is retained and reused. A later read of any file closes it once the lock is gone.

**Test.** `tests/notebook/test_record_locks.py`, and `tests/outputs/regressions/sqlite_connection_loses_its_locks.py` with and without `--transaction`.

**Cost.** One `F_OFD_GETLK` for each file read, which is a request to the server on NFS.

**A lock between that query and the close.** A SQLite database counts as locked whenever the process has another descriptor of it, since a
connection on another thread locks it for each statement. So does every file on a system without `F_OFD_GETLK`.
The first version read the 16 bytes of the header before each close. On the test mount, which has no cache, that was one more read and about one more `getattr`
for each input (4,445 for 300 inputs, against a limit of 4,210). Hashing now reuses the header from the bytes that it has read. Later ranges of a large file,
and readers that use `open_preserving_locks`, still read it separately.

**Rejected.** Treating every file that is open for update as locked needs a scan of the process's descriptors. With 103 open files, and each scan reused for 20 times its
duration, hashing a file of 1 kB took 68, 48 and 76 µs against 48, 45 and 54 µs (medians of three alternating runs, shared machine). It also only narrows the window:
a thread can open the file and lock it between the scan and the close. A fresh scan for each file took 111–114 µs with 30 open files and 815–907 µs with 300 (three runs, shared machine).

**Locks of Python code.** In cells and tasks, the audit events of `fcntl.lockf`, `fcntl.fcntl` and `os.lockf` precede the call. The handler records the inode, and waits
for the closes in progress. A later close finds the inode, and retains its descriptor. So either the close precedes the lock, or it does not happen.

**Open.** A lock that native code other than SQLite, or a script's own thread, takes at that instant. The unannounced case of
`test_hashing_keeps_a_lock_that_no_query_reports` is expected to fail.

Locks belong to the descriptor table, so a thread with its own table closes that window. A prototype called `close_range(0, ~0, CLOSE_RANGE_UNSHARE)` on a thread, which
then opened, read and closed a locked file, and the lock stayed (Linux 7.3). A file of 1 kB took 21 to 25 µs in one batch and 37 to 57 µs call by call, against 2 to 3 µs
(three alternating runs, shared machine). That thread must run no bytecode, because the garbage collector would finalize the user's files in the wrong table. The prototype
therefore chained C iterators: `deque(map(responses.put, map(operator.call, iter(requests.get, None))), 0)`. It is not integrated: the thread's opens need the caller's tracing mode
and staged files, each hashing thread needs its own, and a kernel without `close_range` still needs the present mechanism.
