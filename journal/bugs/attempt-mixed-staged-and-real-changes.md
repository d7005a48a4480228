# An attempt mixed staged and real changes

**Found by** the independent tests of tasks and of clients.

**Trigger.** A task appends to a file, updates it or creates it without `O_TRUNC`, and also renames, deletes or writes files.

**Effect.** Rows were doubled, because the task's own append failed the precondition of its rename and it ran again. A touched marker made
the second attempt skip an output that was never published. A failed task left a log that listed discarded outputs. Writes through a
descriptor were lost after a rename.

**Cause.** An open that keeps a file's content went to the real file, while the other changes stayed staged.

**Fix.** `StagingBoundary` ends staging at the first real change. An open with `O_RDWR` ends it only once the file has changed or is locked,
so SQLite queries and HDF5's tentative opens stay reusable. `touch` of an absent file, and every creation in a temporary directory, is
staged. An attempt that changed an input in place is not retried.

**Attempts and alternatives.** Staging a copy of each updated file was rejected: it copies large files, and replacing a database under
another connection corrupts it.
The first version of the fix left a listing that was in progress to the kernel, which repeated its entries.

**Test.** `tests/outputs/test_unstaged_changes.py`, and the scenarios with markers, appends and databases in
`tests/outputs/test_repeated_runs.py`.

**Cost.** The outputs of a task that appends to a tracked log no longer appear atomically, and are not in checkpoints. Not measured.
