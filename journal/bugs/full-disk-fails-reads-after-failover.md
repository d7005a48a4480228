# Open: reads fail while one replica is down and the other's disk is completely full

**Found by** the independent test of the cluster under faults.

**Symptom.** Lookups raise StorageFullError until there is space. Nothing is lost.

**Cause.** The replica that is down may have a later, uncommitted version of a record. The survivor therefore writes a higher version before it
reveals its own.

**Failed attempt.** Revealing records without that write, and without its commit, failed
`test_uncommitted_newer_version_never_displaces_an_entry_revealed_later`: a key had two results. That is worse, so it was undone.

**Not tried.** Preallocating space for these writes, which would cover only as many records as fit in it.

**Test.** `history/full_disk_fails_reads_after_failover.py`, expected to fail.
