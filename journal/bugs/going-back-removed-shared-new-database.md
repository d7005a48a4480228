# Going back removed a new database with another process's row

**Found by** the independent test of the rollback fixes.

**Trigger.** A cell creates a SQLite file, another process commits to it before that cell ends, and the run goes back.

**Cause.** The file's version at the end of the cell counted as the run's own, although the close watch had seen the other writer.

**Fix.** Such a file gets a version that matches nothing, so it stays, with the notice that the update cannot be undone.

**Test.** `tests/outputs/regressions/rollback_removes_new_shared_database.py`.

**Cost.** The cell's own update then repeats. One more status call per file that such a cell wrote; not measured.
