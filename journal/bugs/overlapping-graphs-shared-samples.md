# Graphs that overlapped in time shared samples

**Found by** the independent test of Dask.

**Trigger.** Two ensembles under a `Client` whose first member draws nothing, or `compute()` in several threads.

**Cause.** A graph was counted by its first call alone, and only after its submission had returned.

**Fix.** A graph stays pending until a call draws or all have finished. Graphs with one count share a `SampleSequence`.

**Test.** `tests/dask_integration/test_distinct_samples.py`. Also `tests/dask_integration/regressions/overlapping_graphs_share_samples.py`.

**Cost.** Equal random calls of overlapping graphs all execute, instead of sharing one result.
