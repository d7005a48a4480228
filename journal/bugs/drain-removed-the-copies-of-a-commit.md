# `drain` removed the only store copies of a commit

**Found by** an independent test of durability, on six store nodes.

**Symptom.** The operator drained the two or three nodes that had saved a commit, and the coordinator was lost within 10 minutes. After the restore the notebook was gone.

**Cause.** The other nodes learn of a commit only at their periodic backup.

**Fix.** After the data has moved, and before it removes a node, `drain` has the nodes that now receive each commit's copy write a backup. It fails if they cannot, unless it is forced.

**Rejected.** A backup at each change of that partition's replicas. It would add a read of the whole catalog to failovers, which leave the absent node's files in place.

**Test.** `test_drain_leaves_a_backup_of_each_commit_on_the_remaining_nodes`. The original script passed too.
