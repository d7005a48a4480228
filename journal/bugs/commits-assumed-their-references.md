# Runs restored and committed results that were gone

**Found by** the independent test of the cluster under faults.

**Symptom.** A run exited with 0 and committed unreadable Refs, or used two values of one task. One lost invalidation record broke every
notebook. After an expiry, an `invalidate` failed every later commit.

**Cause.** Commits confirmed references only after an expiry, and restoration checked only the tasks listed under one well-known key.

**Fix.** That key is not used. Restoring a cell confirms its blobs and task entries, and flags the tasks that lack a blob. Every commit
confirms its blobs; a missing task entry prevents it only after an expiry, for a cell that was not yet committed. The cells of an attached
import are exempt, because checking them stalled runs. Corruption counts only once a read has met it.

**Test.** `tests/client/test_lost_results.py`, and `test_commit_refuses_a_missing_reference_without_an_expiry` in
`tests/gc/test_session_guards.py`.

**Cost.** One lookup per task and one confirmation per blob of each restored or committed cell. Not measured.
