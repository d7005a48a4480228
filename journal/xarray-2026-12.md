# xarray 2026.12 in the core

**Problem.** An installation without constraints on Python 3.13 got xarray 2026.12, and the tested range ended at 2026.9. Outside the range, the gate's
threshold edit replayed cells 3, 5 and 7 to rebuild the state of xarray.

**Check.** The audit found two new attributes, the counters of a reentrant lock, which are now exempt. The reducers refer to xarray's global locks by name, so those stay reentrant.
With the range widened, both xarray tests of the gate pass. Three overlapping runs of test files that mention xarray had 487, 47 and 243 passes. The first was
stopped at its time limit, about half way. Its one failure is in the plain reference run: `test_xarray_imports_dask_array_only_once_it_is_used` expects
xarray to import `dask.array` as a side effect, and with this release it does not.

**Not run.** The rest of the suite, and the regression scripts. `constraints.txt` still pins 2026.9, so CI does not cover this release.
