# A store node's old disk counted as current after a coordinator outage

**Found by** the independent test of the cluster under faults. The manual admitted a window of one second.

**How it showed.** Results were saved while etcd was down. After a power loss, one replica started from a copy of its disk that was
10 s older, and the other stayed down. Saved tasks ran again and returned other values.

**Cause.** Only the coordinator recorded the counters that reveal an old disk, although writes continue without it.

**Fix.** Each node also announces its counter to the next four members, which write it to their disks and report it in their
heartbeats. A restarted node whose partners are silent joins only after one of those four has reported.

**Still open.** A copy taken within about a second of the last write, or while the reporting member was down too, is not recognised
while the other replica is down. Closing that means waiting for every replica after each power loss: the node and the others are then
in the same state as if the write had never happened. That would let one dead machine stop the cluster, so it was not done.

**Test.** `test_disk_copy_from_a_coordinator_outage_is_recognized` in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** Up to eight small messages a second from each busy node, each with a write at its receiver. Idle nodes write nothing. The
effect on throughput was not measured. Of three or more nodes, one that restarts alone serves no blobs until a second one runs.

**Status of the open case.** One case of `test_disk_copy_from_before_the_last_write_is_recognized` is expected to fail. No attempt is recorded.
