# Equal Dask calls of a random subprocess shared one sample

**Found by** the review of known limits.

**Trigger.** Six members loaded equal states from different files, and each ran a stochastic program.

**Cause.** Only calls with an observed draw were ranked.

**Fix.** A call that waited for a child process is ranked too, also by `recell verify`. A setting lists the
fingerprints of such calls, so that the ranks of a later cell follow them.

**Test.** `tests/dask_integration/test_distinct_samples.py`.

**Cost.** Equal calls of a deterministic program all execute once, as in Dask.
