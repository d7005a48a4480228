# `invalidate` kept the tasks of a parent that crashed or timed out

**Found by** the independent test of the core.

**Symptom.** A nested task's stale value made its parent crash. After `invalidate`, the parent crashed on the same value.

**Cause.** Only the parent's own process stored its task tree.

**Fix.** The process sends each nested result to its worker before the task can read it. If it dies, the worker stores the tree
with the failure. The tasks below a nested parent that is still running are [found separately](invalidate-missed-unfinished-calls.md).

**Test.** `tests/invalidation/regressions/invalidate_keeps_nested_results_of_killed_parent.py`.

**Cost.** One message to the worker per group of nested results, whose rows it holds until the parent ends. Not timed.
