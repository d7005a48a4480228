# A second run of work that writes through h5netcdf or an fsspec mapper

**Found by.** The independent test of the fixes to output probes.

**Symptom.** Cells and tasks that called `to_netcdf(engine="h5netcdf")`, or `to_zarr` through an fsspec mapper, ran once more after a later
cell's threshold was edited.

**Cause.** `h5netcdf.File` tests whether its path exists, even in mode "w", where it disregards the result. Zarr has fsspec remove the
old store, which tests for it, and ignores the error for an absent one.

**Fix.** `tracing/hooks/writers.py` ignores the constructor's probes in that mode, and removes Zarr's directory with
`shutil.rmtree(ignore_errors=True)`, which is recorded as an unconditional removal.

**Test.** `test_writer_is_reused_after_a_threshold_edit` in `tests/outputs/test_writer_reuse.py`.

**Cost.** None known.
