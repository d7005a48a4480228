# Store nodes accepted a coordinator that had lost commits

**Found by** the independent test of the cluster under faults. It had been inferred before, but never run.

**How it showed.** An etcd member started from an old copy of its disk and formed a quorum with a lagging member. A committed name
vanished, and `gc` deleted its results. An old copy of `coordinator.sqlite` does the same.

**Cause.** Raft assumes that a disk never goes back, and store nodes checked only the coordinator's identity, every 2 s.

**Fix.** `server/coordinator_guard.py`. Each change of runs or revocations also writes a key that only the serving node writes, and
the node syncs that key's revision to its disk before it answers. Every read of the coordinator checks the revision and the identity.
A node that finds a lower revision flags the coordinator, and all store nodes stop, with their backups unchanged, until `cluster restore`.

**Rejected.** Comparing the coordinator's overall revision. Lease renewals by the other nodes pass any recorded value within seconds.

**Still open.** The rollback is detected, not prevented: the member cannot tell an old copy from its own disk. A name committed after the
last backup must be committed again. Until the confirming node runs, nothing is detected and `gc` can delete that name's results.

**Test.** `test_coordinator_rollback_stops_every_store_node_until_a_restore` in `tests/server/test_lost_state.py`.

**Cost.** One more fsync for each commit, on the serving node, awaited for at most 1 s. Not measured.
