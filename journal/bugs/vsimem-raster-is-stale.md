# The reader of a file in GDAL's memory was restored after its writer was edited

**Found by** the review of the manual's limits.

**Trigger.** rioxarray or geopandas writes and reads `/vsimem/` in two expensive cells.

**Effect.** The reader kept the old values.

**Cause.** GDAL makes no system call for it, and both libraries are listed.

**Fix.** A write to such a path through `rasterio.open` or pyogrio is a seen change of that library.

**Test.** `vector_file_in_memory_of_gdal` in `tests/reruns/cases/hidden_state.toml`, and
`tests/reruns/cases/indirect_inputs.toml`.

**Cost.** Those cells are replayed.
