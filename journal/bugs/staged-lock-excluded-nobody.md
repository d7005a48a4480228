# A staged lock file excluded nobody

**Found by** the independent test of tasks.

**Trigger.** Tasks lock a file that they opened with `"w"`, or create a lock with `O_EXCL` or `mkdir`, and update another file in place.

**Effect.** Updates were lost, and the run succeeded.

**Cause.** Each attempt locked its private copy.

**Fix.** An attempt that holds a staged lock when it opens a real file for update is killed, and starts again without staging.
So is one that takes such a lock while it has a real file open for update, for which `flock` and the locks of `fcntl` are intercepted.
An attempt that holds an exclusive creation in an ignored directory continues instead, because its successor would wait for that lock.
An attempt that has released a private lock also starts again if an input has changed or would be replaced, and does not publish the
lock's deletion. Without those two rules, a map under `filelock.SoftFileLock` lost one update in 24: the client deleted a real lock,
and published while another task held it.

**Test.** `test_no_update_under_a_lock_is_lost` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** The part of the task before the update executes twice, and each lock of HDF5 or SQLite is an intercepted call. Not measured.
