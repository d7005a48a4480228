# Store nodes accepted a coordinator that had lost commits

**Found by** the independent test of the cluster under faults. It had been inferred before, but never run.

**How it showed.** An etcd member started from an old copy of its disk and formed a quorum with a lagging member. A committed name
vanished, and `gc` deleted its results. An old copy of `coordinator.sqlite` does the same.

**Cause.** Raft assumes that a disk never goes back, and store nodes checked only the coordinator's identity, every 2 s.

**Fix.** `server/coordinator_guard.py`. Each change of runs or revocations also writes a key that only the serving node writes, and
the node syncs that key's revision to its disk before it answers. Every read of the coordinator checks the revision and the identity.
A node that finds a lower revision flags the coordinator, and all store nodes stop, with their backups unchanged, until `cluster restore`.

**Rejected.** Comparing the coordinator's overall revision. Lease renewals by the other nodes pass any recorded value within seconds.

A node also writes its backup about 2 s after it has served a commit, instead of within 10 minutes, so `cluster restore` returns the name.

**Why etcd's members cannot prevent it.** Take two histories. In the first, C is down, A and B commit, all stop, and A returns with its
earlier disk. In the second, nothing is committed, all stop, and B never returns. A and C start with identical disks and exchange identical
messages. They must form a quorum in the second, because the cluster promises to survive one machine. So they do in the first, and Raft then
overwrites B's log.

**Commits after the last backup** were still lost. [commits-after-backup](commits-after-backup.md) has that fix.

**Test.** `test_coordinator_rollback_stops_every_store_node_until_a_restore` and
`test_commit_that_a_rollback_loses_is_in_a_backup_after_a_crash` in `tests/server/test_lost_state.py`.

**Cost.** One more fsync for each commit, on the serving node, awaited for at most 1 s, and backups for up to 1% of its time. Not measured.
