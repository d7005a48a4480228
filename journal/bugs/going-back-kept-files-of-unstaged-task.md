# Going back kept the files of an unstaged task

**Found by** the differential runs against plain Python.

**Symptom.** A task that created a link and a numbered file left two numbered files.

**Cause.** The client never learned of the paths that such a task created.

**Fix.** Its volatile result lists them, and the rollback moves them to the backup directory. A task that removed an entry or replaced an input lists none, because an output may be the only copy.

**Test.** `test_changes_of_discarded_cells_are_made_once` in `tests/notebook/test_file_rollback.py`.

**Cost.** `UpdatedFile` has one more field in protocol 3.

**Left.** What such a task replaced or removed is not restored.

**Status of the open case.** `test_uncaptured_change_is_made_once` is expected to fail. The previous version of the file is not captured, or not
restored. No attempt is recorded.
