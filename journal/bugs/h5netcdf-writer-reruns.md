# A second run of work that writes through h5netcdf

**Found by.** The independent test of the fixes to output probes.

**Symptom.** Cells and tasks that called `to_netcdf(engine="h5netcdf")` ran once more after a later cell's threshold was edited,
as they did in 0.2.0.

**Cause.** `h5netcdf.File` tests whether its path exists, even in mode "w", where it disregards the result.

**Fix.** Open. Untried: in `tracing/hooks/libraries.py`, run the constructor with `Mode.IGNORE_PROBES` in that mode.

**Test.** `test_h5netcdf_writer_is_reused_after_a_threshold_edit` in `tests/outputs/test_writer_reuse.py`.
