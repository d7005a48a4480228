# An export indexed a cell without its invalidated tasks

**Found by** the independent test of request histories.

**Trigger.** `invalidate` discards a checkpoint's tasks before or during its export.

**Effect.** The partner's run mixed the cell's values with new results of the same tasks.

**Cause.** Task entries come from the index, and absent ones were dropped silently.

**Fix.** The exported checkpoint does not index such a cell, and the export warns.

**Test.** `test_cell_with_invalidated_tasks_is_not_mixed_with_their_new_results`, and
`tests/invalidation/regressions/invalidate_empties_unfinished_export.py`.

**Cost.** The partner executes that cell.
