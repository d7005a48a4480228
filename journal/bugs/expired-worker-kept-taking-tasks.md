# A worker whose credential had expired failed other users' tasks

**Found by** the independent test of the operator's tools.

**Symptom.** Parent tasks failed with "this credential has expired", although their user's credential was valid.

**Cause.** The worker kept its connections, but its task processes could open none.

**Fix.** An additional worker logs the cause and drains when its credential expires. A parent that is running then can still fail.

**Test.** `tests/cluster/regressions/expired_worker_fails_other_users_tasks.py`.

**Cost.** Such a worker no longer runs tasks without nested calls.
