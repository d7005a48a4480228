# Store nodes erased intact disks after one start without them

**Found by** the independent test of the operator's tools.

**How it showed.** Two of three nodes started with their disks unmounted, and `up` reported a ready cluster. With the disks back,
both erased the entries that only they held, and saved tasks returned other values.

**Cause.** A replica set whose nodes all returned empty continued as empty. The original disks then counted as replaced ones.

**Fix.** `cluster/replication/admission.py` admits a node with a changed disk only when each of its replica sets has an intact node
that has sent a heartbeat since. Until then the map keeps the former disk's id. A set whose disks were all salvaged after damage
continues with their blobs, because no better copy can return. So does a cluster with one replica.

**Rejected.** Refusing only the last member of a set. If the first one is unmounted and the last one lost, that erases the only copy.

**Test.** `test_either_remounted_disk_of_a_replica_set_has_its_data` in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** After the loss of every disk of a replica set, the operator must run `drain --force`. An empty node also stays out while
a partner is down.
