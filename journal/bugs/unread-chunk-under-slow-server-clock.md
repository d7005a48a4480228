# A changed Zarr chunk is read under a slow server clock

**Found by** the review of the known issues.

**Symptom.** A dataset from `load_checkpoint` reads a changed chunk that its run never read, if the file server's clock is behind by more than the time from the commit to the change.

**Cause.** Only the chunk's [change time](../bound-lazy-values.md) is compared with the commit's.

**Failed attempt.** The newest change time among the store's recorded files comes from the same clock. Using it as the limit made the test pass, but
refused an unchanged store whose chunks Dask had written 2 s after its metadata, which is the usual order. That was undone. The run cannot
read the server's clock without writing there, and [listing every chunk](../bound-lazy-values.md#options) grows with the store.

This is [a limit](../limits-of-observation.md).
