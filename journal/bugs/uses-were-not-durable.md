# `gc` deleted results that were used seconds before

**Found by** the independent tests of storage, of the cluster under faults and of the operator's tools.

**How it showed.** After a store crash, or the embedded cluster's idle exit, `gc` saw only the time at which a result was written.
The idle exit also wrote no coordinator backup.

**Cause.** Uses stayed in the primary's memory for 300 s, and those beyond a million were dropped. The uses of blobs never reached
a backup. The idle exit stopped the node without draining it.

**Fix.** A primary commits a use on every replica before it answers, if the stored time is over an hour old. `gc` adds that hour to
each nonzero retention. A used record gets a new version, so a replica that was down receives it. On a full disk the request still
succeeds, and the time is kept in memory until there is space. The sampling service is deleted. The idle exit drains the store node.

**A replica that is down.** A blob has no version, so at first such a replica kept its older time, and deleted the blob early once it was the primary. The primary now logs these uses,
and a scan lists each blob with the hour of its use. If the replicas differ by over an hour, the recovery gives all the latest time. My first version wrote the present time, and its
independent test showed that an outage after a disk's replacement then restarted the retention of a third of the garbage (`outage_renews_retention_of_garbage.py`).
Asking the backups during each sweep was rejected by reasoning: a substitute's copies are all new, so a degraded cluster would reclaim no blob for 14 days.
`test_returning_replica_gets_the_use_times_of_blobs` covers the log, the scan and a long absence.

**Tests.** `test_use_is_durable_on_every_replica_when_it_is_answered`, of whose nine cases five failed before, and
`test_idle_exit_writes_the_coordinator_backup`. A first version of the latter passed without the fix, because a node also writes a backup when it starts.

**Cost.** Unreferenced data stays up to an hour longer. A lookup reads each row twice, and the first use in an hour waits for an fsync on each replica.
