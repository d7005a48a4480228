# A mutation of `delayed(list)(...)` was lost

**Found by** the independent test of clients.

**Trigger.** `compute(reverse(x), x)` gave the unchanged `x`, unlike Dask's threads.

**Cause.** A call of `list`, `dict` or `set` on literals counted as a literal, which each consumer builds for itself and
nothing watches.

**Fix.** Such a call with a key of its own is a task, so its result is watched like that of any delayed call.

**Test.** `test_mutation_reaches_a_delayed_container`.

**Cost.** One more task for each such call; not measured.
