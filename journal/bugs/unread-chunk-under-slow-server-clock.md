# A changed Zarr chunk is read under a slow server clock

**Found by** the review of the known issues.

**Symptom.** A dataset from `load_checkpoint` reads a changed chunk that its run never read, if the file server's clock is behind by more than the time from the commit to the change.

**Cause.** Only the chunk's [change time](../bound-lazy-values.md) is compared with the commit's.

**Failed attempt.** The newest change time among the store's recorded files comes from the same clock. Using it as the limit made the test pass, but
refused an unchanged store whose chunks Dask had written 2 s after its metadata, which is the usual order. That was undone. The run cannot
read the server's clock without writing there, and [listing every chunk](../bound-lazy-values.md#options) grows with the store.

**Fix.** The run cannot write there, but the reader often can. It creates one temporary file per mount, and takes that file's change time minus its own
clock as the offset. Without a writable directory, a file must be a day older than the commit. See [the design](../observed-lazy-reads.md#ages).

**Test.** `tests/dask_integration/regressions/checkpoint_reads_changed_chunk_under_slow_clock.py`.
