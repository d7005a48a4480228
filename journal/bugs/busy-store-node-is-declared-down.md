# A busy store node was declared down

**Found by** the measurements on 1,008 workers, and the independent test of limits.

**How it showed.** Under load, healthy nodes failed over, clients submitted everything again, and partitions became unavailable.

**Cause.** Heartbeats and probes need the event loop that does the work.

**Fix.** A thread [reports the node as busy](../limits.md#busy-nodes) through the coordinator. The run on 1,008 workers was not repeated, so it may have had further causes.

**Cost.** A node that pauses just after a report is replaced up to 2 s after that report. One in an endless loop is replaced after 30 s instead of 2 s.

**Test.** `tests/cluster/replication/test_busy_nodes.py`.
