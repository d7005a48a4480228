# A node with a slow disk rejoined after every fsync

**Found by** the review of the known limits.

**Trigger.** Every fsync of one node takes over 20 s.

**Effect.** Edits waited for 20 s again and again.

**Cause.** The node counted as stalled only during an fsync.

**Fix.** It stays down, and keeps syncing, until an fsync takes under 10 s.

The first write still waited 20 s, so the script's first edit was made untimed. [Comparing a node with its peers](../slow-store-nodes.md) now
evicts it after 3 s. The 20 s rule remains for more hung disks than may be evicted.

**Test.** `test_node_with_a_slow_disk_stays_out_until_the_disk_is_fast`. `slow_disk_blocks_edits.py` checks it on real processes, and times every edit again.
