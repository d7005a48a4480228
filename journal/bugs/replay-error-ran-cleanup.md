# A refused replay ran a cell's cleanup of a moved file

**Found by** the independent test of cells.

**Symptom.** A `finally` block deleted a temporary directory that held the only copy of a large input.

**Cause.** Only the end of a `with` block kept the directory when recell interrupted the cell.

**Fix.** While that error is handled, `cleanup` and `shutil.rmtree` keep a temporary directory that the cell created.

**Test.** `test_large_file_is_moved_back_from_a_temporary_directory`.

**Later.** Other removals in such a block have [their own fix](cleanup-after-refusal-deleted-input.md).

**Cost.** The temporary directory stays on disk after the failed run.
