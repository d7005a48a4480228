# `cluster restore` hid a coordinator's rollback

**Found by** the independent test of the operator's tools.

**Symptom.** A backup was restored onto an old copy of the coordinator before any store node had started. Later runs vanished, and `gc` deleted their results.

**Cause.** `restore` took the coordinator as intact unless a node had flagged it. It still raised the restore number, after which nodes accept any revision.

**Fix.** A coordinator whose version vector does not include the backup's has lost records. Otherwise the restore number stays, so nodes still
detect a rollback that the backup cannot show, and ask for the restore again. Such a restore writes a marker instead, so earlier backups do not include it.

**Test.** `test_restore_does_not_hide_a_rollback`.

**Cost.** Notebooks added to an intact coordinator reach the nodes' backups with their next one, up to 10 minutes later.
