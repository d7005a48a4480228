# A store node's old disk counted as current after a coordinator outage

**Found by** the independent test of the cluster under faults. The manual admitted a window of one second.

**How it showed.** Results were saved while etcd was down. After a power loss, one replica started from a copy of its disk that was
10 s older, and the other stayed down. Saved tasks ran again and returned other values.

**Cause.** Only the coordinator recorded the counters that reveal an old disk, although writes continue without it.

**Fix.** Each node also announces its counter to the next four members, which write it to their disks and report it in their
heartbeats. A restarted node whose partners are silent joins only after one of those four has reported.

**The window of one second.** A copy taken just before the last write has the newest recorded counter. The node and the others are then
in the same state as if the write had never happened, so no counter can reveal it: only the other replica has the write. We first kept
that window open, so that one dead machine could not stop the cluster after a power loss. The promises allow delay but not loss, so a
restarted node now waits for a partner of each of its replica sets. Deleting the witness's vote passed the existing test, but left
three gaps, which the simulation shows:

- A controller that survives keeps the last heartbeat of a dead partner. A partner now counts only with a heartbeat after the node's first.
- A partner that itself waits for a third node corrects nothing, while its heartbeat admitted the old disk. Waiting now spreads until nothing changes.
- A node whose partner died hours ago, during a recovery that is still running, would wait after a plain restart. The placement map now records
  the version at which each member went down. A disk whose counter has that version has every write of the set, and does not wait.

**Still open.** The old disk joins beside its partner, and the partner fails before the recovery has compared them. Keeping the set
`{partner}` in `history` until the recovery ends would close that. But restarting one node and then stopping another would then block
partitions, although only one node is ever down, so it was not built.

**Test.** `test_disk_copy_from_a_coordinator_outage_is_recognized` in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** Up to eight small messages a second from each busy node, each with a write at its receiver. Idle nodes write nothing. The
effect on throughput was not measured. Of three or more nodes, one that restarts alone serves no blobs until a second one runs.

After a power loss that destroys a machine, an administrator must remove it. The same holds if two partners crash in turn, and only the first returns.

**Status of the open case.** `test_old_disk_does_not_serve_if_its_partner_fails_before_the_recovery_ends` is expected to fail.

**Prototype for the open case.** Each partition kept, until its recovery ended, the other members of every set with a restarted node, and needed one of each to be up.
Lost disks and removed nodes left those sets. That took about ten lines of the planner, closed the open case, and passed the other 156 replication tests that ran
(all but the random faults and slow nodes). It is not in the product, because its cost is unmeasured: after every restart, also a graceful one, the failure of a partner
stops their partitions for as long as the recovery is unfinished. A marker of a clean shutdown would limit that to crashes.
