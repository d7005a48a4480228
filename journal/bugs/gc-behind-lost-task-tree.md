# `gc` deleted intact results behind a lost task tree

**Found by** the independent test of the operator's tools.

**Trigger.** With one copy, a bit flipped in the task tree of a committed cell, and `gc` ran.

**Effect.** The cell's 60 intact results were deleted, with exit status 0.

**Cause.** Only a missing manifest stopped a cycle. A missing tree was skipped, so nothing marked its entries.

**Fix.** The traversal counts records that it cannot read. If there are any, the collector loads the manifest and trees of each run,
and refuses with the names of the damaged notebooks.

**Rejected.** A separate mark for the trees of checkpoints. Each tree is also marked through its cell entry, so every cycle would read
it twice.

**Cost.** A lost tree stops collection until its run is pruned, as a lost manifest did.

**Test.** `tests/gc/regressions/gc_deletes_results_behind_lost_task_tree.py`.
