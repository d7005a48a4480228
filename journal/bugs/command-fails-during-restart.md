# A command failed after 3 s while all store nodes restarted

**Found by** the review of the known limits.

**Trigger.** Every store node refuses connections when a command starts.

**Effect.** The command failed with "The cluster is unreachable", and had changed nothing.

**Cause.** Discovery had a shorter timeout for refused connections, so that a stopped cluster was reported quickly.

**First attempt, undone.** Deleting that timeout left the user of a stopped cluster with no message. A client cannot tell a stopped cluster
from a restarting one, so we took the two goals to exclude each other.

**Fix.** Only the message has to be quick. Discovery prints the cause after 3 s, and waits for 120 s like any request. That replaces two timeouts
and the option with which nested tasks chose a third.

**Test.** `test_new_client_waits_for_a_restart_and_reports_a_stopped_cluster`, and `command_fails_during_restart.py` on real processes.

**Cost.** A script or batch job whose cluster is stopped exits after 120 s instead of 3 s.
