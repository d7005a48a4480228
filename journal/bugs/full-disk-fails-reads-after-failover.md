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

## After the reserve

**Fixed: a restart.** If a partition has no holders but its replicas, a read needs only that each of them has the same entries durably. It failed because a full node could not
sync its metadata. After such a failure, `sync_contents` compares the refused rows with the durable ones, and the read proceeds if they differ only in versions and use times.
The comparison runs only on a full disk, so writes pay nothing. Backfills and the trimming of logs still need every row. The tests are
`test_reads_continue_when_one_of_two_nodes_restarts_beside_a_full_disk`, formerly an expected failure, and its neighbour.

**No fix is possible while a replica is down and only one disk can be written.** Let B be the absent primary, S its backup, and F the full third node. S cannot know whether B
overwrote an entry just before it failed, so S may have the only copy. Returning it would break the promise that a returned entry survives one disk, and no second copy can be made.
Voiding B's last writes in the coordinator does not help: it does not bring back what B overwrote.
