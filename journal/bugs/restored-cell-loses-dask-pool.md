# A restored cell lost `pool` in `dask.config`

**Found by** the fix of [the scheduler setting](restored-cell-lost-dask-scheduler.md).

**Symptom.** Below a restored `dask.config.set(pool=...)`, the threaded scheduler uses its default pool.

**Cause.** `pool`, `cache` and `callbacks` are no options, so a cell's record omits them.

**Fix.** `pool` is an option like `scheduler`: cells record it, and tasks do not adopt it. A pool cannot be saved, so the existing rule for such
values makes its cell volatile. `cache` and `callbacks` hold what Dask itself writes during a computation, and stay no options.

**Test.** `test_edited_cell_uses_the_configured_pool` and `test_pool_setting_keeps_the_reuse_of_later_cells`.

**Cost.** The cell that sets the pool executes in every run. Later cells are restored.
