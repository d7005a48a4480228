# A run that went back repeated tasks' appends and log lines

**Found by** a review of the known issues.

**Trigger.** A discarded cell's task has appended to a file, or the cell has logged through an earlier cell's `FileHandler`.

**Effect.** The file had the text twice.

**Cause.** The client learned only that a task had updated a file, and not its earlier version. No size was recorded for a log.

**Fix.** A volatile result lists the earlier signature and digest of each updated file, also for nested tasks, and the append is undone
like a cell's. A log is truncated to its size before the cell, if only its handler has written since.

**Test.** `tests/notebook/test_file_rollback.py`.

**Cost.** Two messages of the unreleased protocol 3 gain a field. A task hashes a file of under 4 MB before it appends to it.

**Not covered.** The append of a task that then failed.

**Status of the open case.** `test_uncaptured_change_is_made_once` is expected to fail. The previous version of the file is not captured, or not
restored. No attempt is recorded.
