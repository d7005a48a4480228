# `gc` reclaimed nothing after a store node had restarted

**Found by** the promise check on 24 machines, where nothing was reclaimed after the first store failure. The independent test of the
cluster under faults reproduced it on one machine.

**How it showed.** A notebook was deleted. Four times a store node restarted, a script connected, and `gc` reported 0 bytes.

**Cause.** A new primary lacks its predecessor's stamps, so it counts every object as used in the current GC epoch. Only a cycle
began an epoch, so sessions that opened after the failover had that epoch too, and protected everything.

**Fix.** The transaction that publishes a placement also begins an epoch. A node learns both from one snapshot, so no former primary
has a stamp of that epoch, and the new primary's floor is the epoch before. Replicating the stamps would also reclaim during sessions
that span a failover. It would add a write to every cache hit, and was not built.

**Test.** `test_session_that_began_after_a_failover_protects_only_what_it_used` in `tests/gc/test_degraded_cluster.py`, and the
promise check's `gc-reclamation` rule, whose seeded defect is the former floor.

**Cost.** One more key in each placement transaction. The first placement after a cycle can need a second attempt. Neither was measured.
