# The first failover exhausted a small store's reserve

**Found by** the independent test of the cluster fixes.

**Symptom.** With a map of 2,000 tasks, one full disk and another node down, reads failed with `StorageFullError`.

**Cause.** The [reserve](full-disk-fails-reads-after-failover.md) had the size of the index, 268 KiB. The failover added 324 KiB
to the index and 204 KiB to the log.

**Fix.** The reserve has four times the size of the index. It is still limited to 8 MiB, which a large index exceeds.

**Incomplete attempt.** The first fix measured only the index file, and the test then failed in CI and in 3 of 12 further runs. In
those, the rows were still unflushed when the disk filled, so the reserve had stayed at 256 KiB. Each unflushed row now counts as 256 bytes.

**Second incomplete attempt.** The test still failed in 2 of 16 runs. The rows of a flush in progress counted neither as unflushed nor as part of
the index, so a check during the flush shrank the reserve to 256 KiB. The flush begins after 3 idle seconds, and the test fills the disk after 4. These rows now count.

**A related race,** found by reading and not seen in a run: a resize emptied the file and wrote it again. A disk that filled in between left no reserve,
and none is created below 64 MiB of free space. A resize now only appends or truncates to the new size.

**Figures.** In sampled runs the reserve had 1,332 to 1,336 KiB when the disk filled, and the failover used 480 to 510 KiB.

**Tests.** `tests/cluster/regressions/failover_reserve_is_too_small.py`, `tests/server/test_failover_reserve.py`, `tests/storage/test_space_reserve.py`.

**Cost.** Up to 6 MiB more on each store node.
