# A loaded Zarr array gave fill values for chunks that exist

**Found by** the independent test of Dask.

**Symptom.** Volatile tasks, or a batch job, filled a store that a cell had created. `load_checkpoint` gave NaN for each chunk that the notebook had not read.

**Cause.** A created directory counted as complete, so a file without an effect was recorded as absent.

**Fix.** Such a file is unrecorded, and is [judged by its age](../observed-lazy-reads.md#ages). A file that exists is never replaced by fill values.

**Test.** `tests/dask_integration/regressions/checkpoint_array_gives_fill_values_for_existing_chunks.py`.
