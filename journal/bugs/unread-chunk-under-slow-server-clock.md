# Open: a changed Zarr chunk is read under a slow server clock

**Found by** the review of the known issues.

**Symptom.** A dataset from `load_checkpoint` reads a changed chunk that its run never read, if the file server's clock is behind by more than the time from the commit to the change.

**Cause.** Only the chunk's [change time](../bound-lazy-values.md) is compared with the commit's.

**Test.** `test_checkpoint_refuses_a_changed_unread_chunk_under_a_slow_server_clock`, which is expected to fail.

**Cost.** There is no fix yet.
