# A shared numba compilation failed in a new process

**Found by** the independent test of Dask.

**How it showed.** With flox and numbagg, `groupby("time.month").mean()` raised NumbaNotImplementedError.

**Cause.** A process that loaded a compilation had not refreshed numba's target context, so the gufunc wrapper found no
implementations.

**Fix.** `load_or_compile` refreshes the context first, as numba's own cache does.

**Test.** `test_gufunc_loads_in_a_process_that_has_compiled_nothing`.

**Cost.** A process that only loads compilations imports numba's implementations too. Not measured.
