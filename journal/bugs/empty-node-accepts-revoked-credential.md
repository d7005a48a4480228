# An empty node that started first after a restore accepted a revoked credential

**Found by** the independent test of the operator's tools.

**Symptom.** After the restore of a backup that preceded a revocation, the revoked user could list notebooks until an intact node started.

**Cause.** Each node adds its revocations when it starts, but served the catalog before the others had.

**Fix.** Until one snapshot has both the revocations and a placement map that awaits no node, a node answers clients only with its routing table.
The administrator must still read the status, revoke, and remove an awaited node, and the empty node could not tell that credential from a
revoked admin's. `cluster restore` now writes the serial number of its own credential to the coordinator, and a waiting node accepts only that one.
The command needs the coordinator's own keys or files, and `credential revoke` never revokes the credential in `cluster.toml`, so no new
credential has to be issued.

**Failed attempt.** Refusing only the request dropped workers' registrations, which are notifications, so tasks never ran.
The promise check with a restore showed it. A refusal now closes the connection.

**Test.** `test_empty_node_that_starts_first_after_a_restore_refuses_a_revoked_credential`.
`test_empty_node_that_starts_first_after_a_restore_refuses_a_revoked_admin` covers the admin.

**Cost.** `list` and `log` wait while a restored cluster awaits a node, and other admins see every node as down.
