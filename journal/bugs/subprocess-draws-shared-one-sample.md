# Equal Dask calls of a random subprocess shared one sample

**Found by** the review of known limits.

**Trigger.** Six members loaded equal states from different files, and each ran a stochastic program.

**Cause.** Only calls with an observed draw were ranked.

**Fix.** A call that waited for a child process is ranked too, also by `recell verify`.

**Test.** `tests/dask_integration/test_distinct_samples.py`.

**Cost.** Equal calls of a deterministic program all execute once, as in Dask.

**Left.** Calls of different cells still share a result if different ancestors return equal values. Counting by function
would execute every call of a program again when an earlier cell is inserted.
