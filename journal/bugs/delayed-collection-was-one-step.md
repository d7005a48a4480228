# A collection passed to `delayed` ran as one step in the kernel

**Found by** the independent test of a scientist's workflow.

**Trigger.** `to_netcdf(compute=False).compute()` saved no task of the user function above it.

**Cause.** Dask wraps each task of such a collection in `ProhibitReuse._identity`, which hid the fused steps from the
translation.

**Fix.** The translation removes the wrapper.

**Test.** `tests/dask_integration/regressions/deferred_write_saves_no_tasks.py`.

**Cost.** The collection's steps become tasks, whose results take store space; not measured.
