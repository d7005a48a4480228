# `invalidate` discarded the tasks of another cell

**Found by** the independent test of the cluster fixes.

**Symptom.** A cell was split into a map and a guarded write. `invalidate` of the write discarded every task of the map.

**Cause.** The [search for the file's writer](invalidate-kept-writer-of-guarded-file.md) found the unsplit cell, and discarded all its tasks.

**Fix.** If the writer has another source, its tasks stay when a cell that was added or edited since then uses them.
Invalidating that cell discards them.

**Test.** `tests/invalidation/regressions/invalidate_discards_tasks_of_earlier_cell.py`.

**Cost.** A user who also distrusts those tasks needs a second `invalidate`.
