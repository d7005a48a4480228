# Growing a cluster of 4,096 partitions ended its store nodes

**Found by** the independent test of storage.

**How it showed.** Each controller in turn exited with "coordinator transaction exceeds 1048576 bytes".

**Cause.** The placement map is one record, and each join adds a replica set to the history of the partitions that move.

**Fix.** A map of over 512 KiB is compressed. After 124 joins with no finished recovery it has a quarter of the limit. Smaller maps keep their format.
A compressed map beyond the limit would still end the controller; no sequence of joins that was tried comes near that.

**Test.** `tests/cluster/replication/test_placement_size.py`. It replaces a script that depended on the timing of joins, and that passed once after the fix.
