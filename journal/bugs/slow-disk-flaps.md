# A node with a slow disk rejoined after every fsync

**Found by** the review of the known limits.

**Trigger.** Every fsync of one node takes over 20 s.

**Effect.** Edits waited for 20 s again and again.

**Cause.** The node counted as stalled only during an fsync.

**Fix.** It stays down, and keeps syncing, until an fsync takes under 10 s.

**Test.** `test_node_with_a_slow_disk_stays_out_until_the_disk_is_fast`. `tests/cluster/regressions/slow_disk_blocks_edits.py` checks it on real processes. That script is weaker than
it was: an untimed write now causes the failover, because the edit that does so still takes 21 s.

**Cost.** The first write to the slow disk still waits 20 s.
