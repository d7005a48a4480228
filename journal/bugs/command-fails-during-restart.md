# A command failed after 3 s while all store nodes restarted

**Found by** the review of the known limits.

**Trigger.** Every store node refuses connections when a command starts.

**Effect.** The command failed.

**Cause.** Discovery had a shorter timeout for refused connections.

**Fix.** Discovery always lasts 20 s.

**Test.** `test_client_that_starts_while_all_nodes_restart_connects`.

**Cost.** A command against a stopped cluster fails after 20 s instead of 3 s.
