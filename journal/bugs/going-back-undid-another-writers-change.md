# Going back undid another process's change

**Found by** the independent test of the rollback of updates in place. No release had the bug.

**Symptom.** A run that went back removed a row that another process had committed to SQLite, or had appended to a file that an unstaged
task created. With a foreign commit between two cells' inserts, it repeated the first insert without a notice.

**Cause.** Another writer was noticed only by its close event during the cell. A task's file got its version at the end of the cell. The
record of the first insert was dropped, so undoing the second passed for a complete rollback.

**Fix.** Earlier content is kept only if no process has the file open when the cell ends, and no earlier update was dropped. A task
reports the version of each file that it created, and the rollback leaves a file with another version.

**Test.** `tests/outputs/regressions/rollback_removes_row_of_other_process.py` and `tests/outputs/regressions/rollback_repeats_update_without_notice.py`.

**Cost.** A cell that updates a file in place lists its open files once; not measured. In these cases the update is not undone.
