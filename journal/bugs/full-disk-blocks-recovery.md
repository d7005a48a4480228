# A full disk made reads fail after a restart

**Found by** the independent test of request histories.

**Trigger.** A node's disk is completely full, and it or its partner restarts.

**Effect.** Lookups raised StorageFullError.

**Cause.** A recovering partition commits before it reveals a key.

**Fix.** Heartbeats report a failed fsync, and the controller keeps that node out of recoveries if the others can serve
every partition.

**Test.** `test_reads_continue_when_a_node_restarts_beside_a_full_disk`.

**Cost.** With exactly `replicas` nodes, such reads still fail until there is space.

**Status of the open case.** `test_reads_continue_when_one_of_two_nodes_restarts_beside_a_full_disk` is expected to fail. The recovery needs a write
on the full disk. Revealing records without a write [was tried and undone](full-disk-fails-reads-after-failover.md).
