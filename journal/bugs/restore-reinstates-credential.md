# A restore reinstated a revoked credential

**Found by** the independent test of the known limits. The manual told operators to repeat later revocations.

**How it showed.** A credential that was revoked after the backup worked again after `cluster restore`.

**Cause.** `restore` used only the given file, and the store nodes then overwrote their newer backups.

**Fix.** A store node updates its backup before it confirms a revocation, and adds that backup's revocations to the coordinator
before it listens. After a restore it keeps its previous backup under another name. A node with an empty disk that starts first
[waits for the others](empty-node-accepts-revoked-credential.md).

**Test.** `test_restore_of_an_old_backup_keeps_later_revocations_and_backups` in `tests/server/test_lost_state.py`.

**Cost.** Each revocation writes one backup on each store node. Not measured.
