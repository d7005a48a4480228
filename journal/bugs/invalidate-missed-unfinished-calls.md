# `invalidate` missed the calls that had not finished

**Found by** the independent test of the fixes to nested tasks.

**Symptom.** A stale value made a nested parent hang until its own parent timed out. After `invalidate`, it hung on the same value.
A task that finished after its parent had crashed, and the tasks below a cancelled parent, were kept too.

**Cause.** A task tree named only the calls whose outcomes had arrived.

**Fix.** A tree also has the fingerprints of cancelled and pending calls. A worker indexes the tree of a parent for which no call waits,
under a key derived from the parent's. `invalidate` discards the results of those fingerprints, and follows those trees.

A task that still runs during `invalidate` is [awaited](invalidate-missed-running-task.md).

**Test.** `test_invalidate_discards_the_results_of_unfinished_calls`.

**Cost.** A new optional column of task trees, with 34 bytes per cancelled call. One more message from a parent to its worker per group
of calls, and one from the worker to the queue per parent. Not timed. The inputs of an unfinished call are unknown, so its results for other inputs are discarded too.
