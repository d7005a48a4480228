# Going back could not undo a cell's update in place

**Found by** the independent test of going back.

**Symptom.** The run failed after a SQLite update or an append to a 5 MB file that consumed an input, and repeated an update through `r+`.

**Cause.** The supervisor captured the earlier content, but dropped it because the file was no output.

**Fix.** The content is restored with the other files, the write-ahead log included. That needs a local disk, no write by another process that inotify saw, and a lease that proves that nobody has the file open. The updated version gets a backup.

**Test.** `tests/notebook/test_file_rollback.py`, `tests/outputs/regressions/rollback_corrupts_database.py` and `tests/outputs/regressions/rollback_is_partial.py`.

**Cost.** Up to 64 MB more memory per run.

**Left.** Updates by tasks, and of open, remote or large files.

**Status of the open case.** `test_uncaptured_change_is_made_once` is expected to fail. The previous version of the file is not captured, or not
restored. No attempt is recorded.
