# A node with a slow disk rejoined after every fsync

**Found by** the review of the known limits.

**Trigger.** Every fsync of one node takes over 20 s.

**Effect.** Edits waited for 20 s again and again.

**Cause.** The node counted as stalled only during an fsync.

**Fix.** It stays down, and keeps syncing, until an fsync takes under 10 s.

**Test.** `test_node_with_a_slow_disk_stays_out_until_the_disk_is_fast`. It replaces a script that also timed the edit
which causes the failover.

**Cost.** The first write to the slow disk still waits 20 s.
