# A full etcd stopped `prune`, `gc` and failovers

**Found by** the independent test of contracts.

**Cause.** At its quota etcd refuses every transaction that has a put. A prune writes its session and an audit event, and the controller its lease.

**Fix.** `server/coordinator_space.py`. Only runs grow without bound, so a new run is refused from 85% of the quota in use, and the rest is the reserve of all other writes.
Every store node measures every 10 s, and after admitting a thousandth of the quota. Near the limit a node compacts old revisions: after a prune, after it admitted runs,
and otherwise every 10 minutes, because a compaction fails the paged reads in progress. Any node, since no failover works at the quota, defragments a member whose file has reached 95%, since that file never shrinks.

**Rejected.** A prune of deletions alone. Without its session a delayed copy could drop later runs, and with no lease the cluster would be down in any case.

**What remains.** If an earlier release has filled the whole quota with live records, the operator must raise it once.

**Cost.** 15% fewer runs fit. Each store node reads the members' metrics every 10 s; before, one did.

**Test.** `tests/server/test_coordinator_space.py` fills a real etcd. It replaces an expected failure that required a put under a quota of one byte, which etcd can never accept.

**A wrong guess.** At first only the node that directs GC reclaimed space. The test failed once in five runs: after that node was killed, no failover followed. Its logs were not kept, but later ones show
that a burst overshoots a small quota, since etcd updates its size only every 100 ms. With any node reclaiming, 15 of 15 runs passed.
