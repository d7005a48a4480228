# One damaged record of a checkpoint makes `gc` delete every intact task result of that cell

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** With one copy, a bit flips in the task tree of a committed cell. Then `gc` runs. A scheduled cycle does the same to a notebook that has
not run for 14 days. The script uses recell's modules only to find that blob's digest.

**Effect.** `gc` exits with 0 and deletes the cell's 60 intact results, so the next run executes them all again.

**Cause.** cluster/gc/traversal.py, `_trace_records`, reports only a missing checkpoint manifest as UNREADABLE_CHECKPOINT. It skips a missing task
tree, so nothing marks the entries that the tree lists.

**Fix and test.** See [gc-behind-lost-task-tree](gc-behind-lost-task-tree.md).
