# A repeated commit undid a prune

**Found by** the independent check of clients' histories, with a lost response and a suspended client.

**Symptom.** A pruned run replaced a later one as the head, and a deleted name returned.

**Cause.** Two records show that a commit was applied: its session and its run. Without both, the repetition raised `SessionExpiredError`, and the client committed again.

**Fix.** The audit event of a prune lists the commits that it dropped. Before it reports an expired session, the catalog looks for the commit there.

**Rejected.** Keeping a closed session until the client confirms: the session of a suspended client expires after 65 s, and any other commit then has the same bug.
Failing in the client after each unanswered attempt: that fails valid commits after every coordinator restore.

**What remains.** GC keeps 10,000 audit events, so a client that is suspended within a commit for that many events repeats it.

**Cost.** About 20 bytes for each dropped run, and one read of the audit events for each commit with an expired session.

**Test.** `tests/cluster/regressions/repeated_commit_undoes_prune.py`, and `test_repetition_of_a_pruned_commit_is_confirmed_without_its_session`.
