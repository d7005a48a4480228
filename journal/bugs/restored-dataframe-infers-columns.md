# Loading a Dask dataframe called the user's function

**Found by** the independent test of Dask.

**How it showed.** A restored dataframe had the column `above_35` instead of `above_30`, or the load ended in a KeyError.

**Cause.** The saved expression omitted its cached `_meta`. Dask inferred it again, with later globals or before they were loaded.

**Fix.** `_meta` is always saved. Saving it only when cached would make the digest depend on earlier accesses.

**Test.** `tests/dask_integration/test_restored_dataframes.py`.

**Cost.** One empty frame for each expression. Not measured. Dataframes that earlier releases saved still infer it.
