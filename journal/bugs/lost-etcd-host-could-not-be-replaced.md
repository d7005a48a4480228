# A lost etcd host could not be replaced

**Found by** following up an observation of an independent test.

**Symptom.** `cluster restart`, and so certificate renewal, needs every etcd member. A member that was given another address never joined.

**Cause.** An empty member removed its former identity only if that had the same peer URL.

**Fix.** It also removes a member of the same name. `restart` still needs all members, because it would otherwise lose the quorum.

**Test.** `tests/cluster/regressions/lost_etcd_host_cannot_be_replaced.py`.

**Cost.** An empty member removes any member of its name, so names must be unique.
