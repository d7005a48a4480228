# `invalidate` missed another valid result of a task

**Found by** the independent test of the fixes to the task queue.

**Symptom.** Two notebooks share a task that uses Dask, and the second forces it. After `invalidate` in the first, its next run still prints the old
value.

**Cause.** The first execution on a new worker records another observation of libraries than later ones, and both hold. `_find_entries` selects only
the variant in the checkpoint.

**Fix.** The command discards every listed variant of each of the cell's calls. Why the two observations differ was not established.

**Open case.** Only the shared namespace is searched for further variants, so an import's own may remain. That was read from the code, and has no test.

**Test.** `history/invalidate_misses_other_matching_variant.py`.

**Cost.** The same call's recent results for other versions of its files execute again, also for colleagues. Their checkpoints keep their values.
