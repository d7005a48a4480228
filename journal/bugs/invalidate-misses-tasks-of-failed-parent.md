# `invalidate` kept the tasks of a failed parent

**Found by** the independent check of request histories.

**Trigger.** A nested task read an unobserved input, and its parent raised an error about the value. The user corrected the input and
invalidated the cell.

**Effect.** No task was discarded, and the parent kept failing.

**Cause.** A failure carried no task tree.

**Fix.** A failing parent stores the tree of its finished tasks, without waiting for the others, and the cell's tree links it.

**Test.** `tests/invalidation/regressions/invalidate_keeps_nested_results_of_failed_parent.py`.

**Cost.** A failing parent writes its task tree to the store; not measured.
