# A cell's cleanup deleted its input after a refused replay

**Found by** the independent test of cells.

**Symptom.** A cell moved a 20 MB input, copied it in a `try` block and removed it in `finally`. No copy remained.

**Cause.** ReplayError skipped the copy, and the file was too large for the rollback's memory.

**Fix.** While a cell handles that error, `os.remove`, `os.unlink` and `shutil.rmtree` rename the entry instead, and the error names the new path. A run that goes back
moves the input back. The old name becomes free, so no lock file blocks the next execution. Starting a program raises the error again.

**Test.** `test_cleanup_after_refusal_keeps_moved_input` in `tests/notebook/test_replays_beside_threads.py`.

**Cost.** A kernel leaves the renamed files for the user to delete. A cleanup program, such as one that stops a server, does not run after a refusal.

Native removals have [their own fix](native-cleanup-deleted-input.md).
