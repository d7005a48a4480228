# A store that an export left out loaded as fill values

**Found by** the independent test of bundles.

**Symptom.** After `--exclude-file result.zarr`, the partner's variable summed to 0 instead of 66.

**Cause.** The export replaces each excluded write by an observed absence, which counted as the recorded version of the chunk.

**Fix.** Such a cell also loses its task tree, so in an import the absences of a cell without one are not recorded versions. That holds for bundles of earlier
releases too. An unread file of an import is now always refused; its size used to suffice.

**Test.** `tests/dask_integration/regressions/excluded_zarr_store_loads_as_fill_values.py`, and `test_import_refuses_an_unread_file_of_the_recorded_size`.
