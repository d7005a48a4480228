# With Zarr 2, a reused write of fill values leaves another run's chunks in the store

**Found by** an independent test with the oldest supported libraries.

Needs Zarr 2.

**Trigger.** `to_zarr(region=..., write_empty_chunks=False)` writes a masked field to an existing store. The threshold is lowered, and then set back.
The third run is restored, but the chunks that the first threshold masks entirely keep the second run's values. The control uses
`write_empty_chunks=True`.

**Cause.** Zarr 2's `DirectoryStore.__delitem__` tests for the chunk, and deletes nothing if it is absent. `write_chunks` in client/dask/writes.py
hides that test with `ignore_reads`, so the task has neither an input nor a deletion.

**Fix.** The task deletes each of its chunks that is absent after the write, as Zarr 3 does, so the deletion is recorded.

**Test.** `tests/dask_integration/regressions/zarr_2_empty_chunk_keeps_old_data.py`.

**Cost.** One recorded deletion for each empty chunk; not measured.
