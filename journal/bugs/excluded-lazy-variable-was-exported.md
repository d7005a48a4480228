# The blocks of an excluded Dask variable were exported

**Found by** the independent test of bundles.

**How it showed.** The partner, without any input, printed all values of a variable that `--exclude-variable` had reported as
excluded.

**Cause.** Only the tasks of the assigning cell were dropped. A lazy variable's blocks are saved by the cells that compute it.

**Fix.** The tasks of each cell that reads the variable, or a lazy value derived from it, are dropped too. The partner can no
longer edit those cells without the inputs.

**Test.** The `lazy_variable` and `derived_lazy_variable` cases of `test_canaries.py`.
