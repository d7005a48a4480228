# `to_zarr` wrote no chunks in an ignored directory

Found by the independent test of Dask.

**Symptom.** A second execution under `RECELL_IGNORE_PATHS` wrote only metadata, and every value was NaN.

**Cause.** The chunk writes were reused tasks, which had saved no files to put back.

**Fix.** The kernel writes the chunks of a store under an ignored path or `/dev`.

**Test.** `test_chunks_in_an_ignored_directory_are_written_again` in
`tests/dask_integration/test_process_local_state.py`.

**Cost.** Those blocks pass through the kernel. Not measured.
