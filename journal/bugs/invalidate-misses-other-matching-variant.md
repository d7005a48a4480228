# `invalidate` misses another valid result of a task

**Found by** the independent test of the fixes to the task queue.

**Symptom.** Two notebooks share a task that uses Dask, and the second forces it. After `invalidate` in the first, its next run still prints the old
value.

**Cause.** The first execution on a new worker records another observation of libraries than later ones, and both hold. `_find_entries` selects only
the variant in the checkpoint.

**Attempt.** The command discarded every listed variant of the cell's calls, and the script passed. The independent test of that change showed that
a colleague who made the same calls on other files then lost their task results: their export had none, and their next run drew new samples.
That is more common and worse, so the change was undone. `tests/invalidation/regressions/invalidate_discards_tasks_of_other_inputs.py` guards against it.
Discarding only the variants whose file observations agree with the cell's was not tried.

**Fix.** [A marker](../invalidation-markers.md) forces the next execution.

**Test.** `tests/invalidation/regressions/invalidate_misses_other_matching_variant.py`.
