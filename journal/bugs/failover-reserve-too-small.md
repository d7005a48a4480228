# The first failover exhausted a small store's reserve

**Found by** the independent test of the cluster fixes.

**Symptom.** With a map of 2,000 tasks, one full disk and another node down, reads failed with `StorageFullError`.

**Cause.** The [reserve](full-disk-fails-reads-after-failover.md) had the size of the index, 268 KiB. The failover added 324 KiB
to the index and 204 KiB to the log.

**Fix.** The reserve has four times the size of the index. It is still limited to 8 MiB, which a large index exceeds.

**Incomplete attempt.** The first fix measured only the index file, and the test then failed in CI and in 3 of 12 further runs. In
those, the rows were still unflushed when the disk filled, so the reserve had stayed at 256 KiB. Each unflushed row now counts as 256 bytes.

**Test.** `tests/cluster/regressions/failover_reserve_is_too_small.py`.

**Cost.** Up to 6 MiB more on each store node.
