# The first failover exhausted a small store's reserve

**Found by** the independent test of the cluster fixes.

**Symptom.** With a map of 2,000 tasks, one full disk and another node down, reads failed with `StorageFullError`.

**Cause.** The [reserve](full-disk-fails-reads-after-failover.md) had the size of the index, 268 KiB. The failover added 324 KiB
to the index and 204 KiB to the log.

**Fix.** The reserve has four times the size of the index. It is still limited to 8 MiB, which a large index exceeds.

**Test.** `history/failover_reserve_is_too_small.py` in `tests/known_bugs/scripts/`.

**Cost.** Up to 6 MiB more on each store node.
