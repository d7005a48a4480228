# Parents that recomputed a nested result held every slot

**Found by** the independent check of request histories.

**Trigger.** After a thin import or a loss of blobs, as many parents as slots read a nested result.

**Effect.** The whole cluster hung.

**Cause.** The wait for the recomputation did not free the slot.

**Fix.** It does, like any other wait for tasks.

**Test.** `tests/execution/regressions/recomputing_nested_results_deadlocks_workers.py`.

**Cost.** More parents can be alive at once, each with its process's memory; not measured.
