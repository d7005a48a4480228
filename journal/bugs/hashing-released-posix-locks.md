# Hashing a file released the notebook's locks on it

**Found by** the independent test of open handles.

**Trigger.** A cell keeps a connection to an existing SQLite database in WAL mode, and other processes commit to it in turn with the notebook.

**Effect.** A committed row was lost. With a rollback journal, another process could write during the notebook's transaction.

**Cause.** The kernel opened the database to hash it. Closing any descriptor of a file releases all POSIX locks of the process on that file.

**Fix.** The code that hashes, stores or searches a user's file opens it through `formats/file_locks.py`. If the file has a record lock and
the process has another descriptor of it, the descriptor is retained and reused. A later read of any file closes it once the lock is gone.

**Test.** `tests/notebook/test_record_locks.py`, and `tests/outputs/regressions/sqlite_connection_loses_its_locks.py` with and without `--transaction`.

**Cost.** One `F_OFD_GETLK` for each file read, which is a request to the server on NFS.

**A lock between that query and the close.** At first, a SQLite database counted as locked whenever the process has another descriptor of it, since a
connection on another thread locks it for each statement. So did every file on a system without `F_OFD_GETLK`.
The first version read the 16 bytes of the header before each close. On the test mount, which has no cache, that was one more read and about one more `getattr`
for each input (4,445 for 300 inputs, against a limit of 4,210). Hashing then reused the header from the bytes that it had read.

**Rejected.** Treating every file that is open for update as locked needs a scan of the process's descriptors. With 103 open files, and each scan reused for 20 times its
duration, hashing a file of 1 kB took 68, 48 and 76 µs against 48, 45 and 54 µs (medians of three alternating runs, shared machine). It also only narrows the window:
a thread can open the file and lock it between the scan and the close. A fresh scan for each file took 111–114 µs with 30 open files and 815–907 µs with 300 (three runs, shared machine).

Audit events that announced Python's own locks (3b0f9612) left those of native code and of a script's threads.

## A thread with its own descriptor table

Locks belong to the descriptor table. A process with more than one thread therefore opens, reads and closes on a thread that has called
`close_range(3, ~0, CLOSE_RANGE_UNSHARE)`, or `unshare(CLONE_FILES)` before Linux 5.9 (`formats/isolated_threads.py`). That replaced the announcements and the
SQLite header. A process with one thread keeps the query, which is exact there. Threads of BLAS cannot be told from other native threads, so they count.

A finalizer on that thread would flush a user's file to an invalid descriptor.

| Option | Result |
| --- | --- |
| Chain C iterators, so that the thread runs no bytecode | 21 to 57 µs per file. Unsafe: Python 3.14 raises an audit event for each ctypes call, and the hook is bytecode. |
| Disable the collector meanwhile | Reasoned only. Tasks compare `gc.isenabled()`, and the user may change it on another thread. |
| A helper process | Reasoned only. It would be a child of the user's process, and could not open staged files as its caller. |
| **A collector callback that references all objects during a collection on that thread** | Chosen. It is installed only while such a thread exists. Signals are blocked there. |

The first version (fe7f06d7) kept that listing in a list that the listing contained, so it outlived the collection. `tuple(generator)` on another thread then
raised `SystemError`, because resizing a tuple needs its only reference. The listing now has no container, and a callback without bytecode drops it before any other thread runs.

That version also started a thread for each stream. A cell that wrote 1,000 files took 3.2, 3.2 and 2.3 s against 2.0 to 2.2 s. A thread now serves its creator until it
has been idle for 20 ms, and is dropped when the creator gets a seccomp filter or forks.

| Three alternating runs, shared machine | Without the thread | A thread per stream | A reused thread |
| --- | --- | --- | --- |
| `hash_ranges`, per file of 1 kB | 29–41 µs | 64–69 µs | 73–81 µs |
| `hash_ranges`, 256 MB | 36–39 ms | 38–42 ms | 33–41 ms |
| A stream, per file of 1 kB | 45–60 µs | 337–361 µs | 66–73 µs |
| A stream of 256 MB | 104–140 ms | 183–192 ms | 188–199 ms |

A small stream first took 770 to 1,030 µs, with a round trip for each read. A file under 64 kB is now read and closed in one. A long stream still pays a copy and a round trip per read.

**Where both calls are refused,** as in a container on Linux before 5.9, the thread is started by a short-lived `clone` without `CLONE_FILES`. A thread shares its
creator's table, so the result is an ordinary thread with a copy. 500 such threads in a row worked on Python 3.11 and 3.14.

| Option, by reasoning | Why not |
| --- | --- |
| A helper process that reopens an `O_PATH` descriptor | Started in a cell, it has the cell's filter, so its reads would be recorded as the cell's. |
| Serving the requests on the clone itself | It borrows another thread's thread-local storage, and `pthread_exit` at the interpreter's end would destroy that thread's stack. |
| A write lease around the close | Exact, but only for the file's owner, and not on NFS. |
| A second scan after the close, and an error | It misses a thread that opens, locks and closes between the scans. |

Where the system gives no such thread (not Linux, or no thread can start), a descriptor is retained whenever the process has another
one of that file. A lock can then still be lost if another thread opens the file and locks it between that scan and the close.

I tried two ways to close that window, on Linux with the isolated thread disabled, and kept neither. Never closing a descriptor while other threads exist failed with `EMFILE` at the 252nd file,
under a limit of 256. Reading through a subprocess took 2.8 to 3.7 ms for each file of 1 kB, against 13 to 18 µs (three runs, shared machine). One long-lived helper process is untried.
