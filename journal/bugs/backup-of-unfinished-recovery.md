# A backup of an unfinished recovery hid later runs

**Found by** the independent test of the operator's tools.

**Symptom.** A backup was written between `cluster restore` and `cluster up`, and restored after a second loss. Runs that only the store nodes had were lost.

**Cause.** Its higher restore number counted as including every earlier change, although the nodes had not added theirs.

**Fix.** While the placement map awaits nodes, a backup also records the vector of the file that was restored. Nodes compare their files with that one.
The backup keeps its own vector too, because a node's backup of that time may be the only copy of its runs.

**Test.** `test_backup_of_an_unfinished_recovery_does_not_hide_later_runs`.

**Cost.** One more record in such a backup.
