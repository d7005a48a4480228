# Open: a command fails after 3 s while all store nodes restart

**Found by** the review of the known limits.

**Trigger.** Every store node refuses connections when a command starts.

**Effect.** The command fails with "The cluster is unreachable", and has changed nothing.

**Cause.** Discovery has a shorter timeout for refused connections.

**Fix.** None. Deleting that timeout made the script pass, but failed
`test_stopped_cluster_is_reported_quickly_and_close_ends_retries`. A client cannot tell a stopped cluster from a
restarting one, so only one of the two can hold.

**Test.** `history/known_command_fails_during_restart.py`, expected to fail.

**Cost.** There is no fix yet. Waiting longer would delay the error for a stopped cluster.
