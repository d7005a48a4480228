# `to_zarr(mode="w")` destroyed the store that it read

Found by the independent test of Dask.

**Symptom.** With `~`, a DataTree or an fsspec mapper, the call was not refused and every value became NaN.

**Cause.** The guard knew only plain paths, `LocalStore` and Datasets.

**Fix.** `locate_store` resolves the target and each source in one way, including `file://`, fsspec stores and
wrappers. The DataTree writer is guarded too.

**Test.** `test_overwriting_a_store_that_the_graph_reads_is_refused` in
`tests/dask_integration/test_process_local_state.py`.

**Cost.** The graph of each node of a DataTree is translated once more. Not measured.
