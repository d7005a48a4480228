# A task could not move a directory with an unusual entry

**Found by** the independent test of tasks, as a lead.

**Trigger.** A task renames a directory that holds a FIFO, a read-only directory or a name that is not UTF-8.

**Effect.** The rename failed midway, and `mv` published a partial destination. The name also failed a cell.

**Cause.** A staged rename is a copy and a deletion, and a log cannot hold such a name.

**Fix.** Such a move ends staging. The name makes the work volatile, and is not recorded.

**Test.** `test_directory_with_an_entry_that_cannot_be_copied_is_moved_whole` in `tests/outputs/test_unstaged_changes.py`.

**Cost.** Such a task's later outputs are not atomic, and work with a name that is not UTF-8 runs every time.
