# Partly fixed: reads fail while one replica is down and the other's disk is completely full

**Found by** the independent test of the cluster under faults.

**Symptom.** Lookups raise StorageFullError until there is space. Nothing is lost.

**Cause.** The replica that is down may have a later, uncommitted version of a record. The survivor therefore writes a higher version before it
reveals its own.

**Failed attempt.** Revealing records without that write, and without its commit, failed
`test_uncommitted_newer_version_never_displaces_an_entry_revealed_later`: a key had two results. That is worse, so it was undone.

**Fix.** Each node of a replicated cluster keeps `failover.reserve`, and deletes it when its disk is full and one of its partitions recovers.

**Still open.** Reads fail again once that space is used, by these writes, the backfill or another program. A large index exceeds it.
With three nodes, only one disk can then be written, and an entry may be returned only once two have it.

**Test.** `tests/cluster/regressions/full_disk_fails_reads_after_failover.py`. With `--exhausted` it is expected to fail.

**Cost.** Four times the size of the index on each store node, from 256 KiB to 8 MiB. A fixed 8 MiB broke the bound on a small store's disk use.
