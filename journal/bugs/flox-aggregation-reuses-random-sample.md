# A user's function in a flox aggregation shared its random sample

**Found by** the independent test of Dask.

**Trigger.** The `finalize` function of a `flox.Aggregation` drew unseeded numbers.

**Cause.** Only callables were searched for user code, so the step counted as a library's.

**Fix.** The attributes of a partial's other arguments are searched too, one level deep.

**Test.** `tests/dask_integration/regressions/flox_aggregation_reuses_random_sample.py`.
