# A coordinator's rollback lost the commits after the last backup

**Found by** the independent test of the cluster under faults.

**Symptom.** All machines lost power right after a commit, and an etcd member started from an old disk. No backup had the name.
While the node that had served the commit was down, nothing detected the loss, and `gc` could delete the results.

**Cause.** Only the coordinator held a new commit, and only the serving node knew its revision. `restore` also skipped the later runs of existing names.

**Fix.** `server/change_log.py`. Before the answer, the serving node and the replicas of the collector's partition each fsync the change and its
marker's revision. A repeated commit does so too. Any of them then detects the rollback. A backup records each node's marker revision. After a restore
into an empty or rolled-back coordinator, each node merges the files that this version vector does not include (`server/catalog_merge.py`).
Runs are ordered by a time that increases along each history. The restored placement map awaits every node, so no `gc` precedes the merges.

**Failed attempt.** Concurrent merges that each rewrote a history from its first difference never ended. Each write now extends the ordered prefix.

**Rejected.** Continuing without `cluster restore`. The etcd member that has the commit has applied another log than the other two,
so their data must be replaced, which only an operator may decide.

**What remains.** A commit waits 1 s for these copies. If all are stalled, full or lost, as well as the coordinator's disk, the name is lost:
that exceeds one lost disk. While every node with a copy is down, the others list the older names. A restore undoes deletions after its file.

**Why no node can go on.** The two members without the commit elect a leader and reuse its log positions, so the members hold two
committed histories, and Raft cannot merge them. A store node that served from the shorter one would deny a commit, and `gc` would delete its results.
A node cannot repair that history alone either: it has only the changes that it served or replicated, and cannot tell whether a node
that is down has others. Erasing the members automatically could erase the only copy of such a change.

**Checked on real processes.** In the original scenario, all three store nodes refused and named the restore, and `list` and `gc` failed.
After that restore and `gc --keep-unused 0s`, both notebooks were listed, and the random value was unchanged (one run).

**Test.** `tests/server/test_change_log.py`, and `tests/cluster/regressions/old_etcd_disk_loses_commits.py`, which now runs the restore that the nodes ask for,
from a backup that precedes the commit.

**Cost.** Each commit, prune and revocation adds a round trip and a small fsynced file on up to three nodes. Not measured.
