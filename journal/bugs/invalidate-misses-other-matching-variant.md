# Open: `invalidate` misses another valid result of a task

**Found by** the independent test of the fixes to the task queue.

**Symptom.** Two notebooks share a task that uses Dask, and the second forces it. After `invalidate` in the first, its next run still prints the old
value.

**Cause.** The first execution on a new worker records another observation of libraries than later ones, and both hold. `_find_entries` selects only
the variant in the checkpoint.

**Why it is open.** It was found after the last fixes of this release. No attempt is recorded.

**Test.** `history/invalidate_misses_other_matching_variant.py`, expected to fail.

**Cost.** There is no fix.
