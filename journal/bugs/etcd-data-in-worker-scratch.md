# etcd's data went to the workers' scratch directories

**Found by** the independent test of the documented contracts.

**How it showed.** With one `store data=` line and one `worker data=` line for each host, a purge of the scratch space emptied the coordinator.

**Cause.** `assign_etcd_members` kept the last line of each host, which after sorting was the worker's.

**Fix.** A member that the host list does not name uses the directory of the store line, or else the cluster directory. Existing
clusters keep the directories in their `cluster.toml`.

**Test.** `test_etcd_members_use_no_directory_of_a_worker` in `tests/server/test_lost_state.py`.

**Cost.** None.
