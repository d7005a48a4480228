# `len` of a Parquet dataframe tied its cell to the notebook's directory

**Found by** the independent test of the Jupyter kernel.

**Trigger.** A cell took `len` of `dd.read_parquet` with a relative path, and the project was copied.

**Effect.** The copy executed that cell and its dependents.

**Cause.** Dask reads the row counts in the kernel, by the absolute paths that the dataframe holds. fsspec's normalization
recorded them as literals, which conflicted with their origin in the notebook's directory.

**Fix.** The paths keep the dataframe's origin while Dask reads the statistics.

**Test.** `tests/reruns/cases/dask_inputs.toml`.

**Cost.** No more reruns: the same files are inputs, under their relative paths.
