# Open: a restored cell loses `pool` in `dask.config`

**Found by** the fix of [the scheduler setting](restored-cell-lost-dask-scheduler.md).

**Symptom.** Below a restored `dask.config.set(pool=...)`, the threaded scheduler uses its default pool.

**Cause.** `pool`, `cache` and `callbacks` are no options, so a cell's record omits them.

**Why it is open.** No fix was attempted. A pool cannot be saved, so its cell would have to run every time.

**Test.** `test_edited_cell_uses_the_restored_pool`, expected to fail.

**Cost.** There is no fix.
