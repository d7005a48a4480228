# Restoring an older backup of 0.2.0 dropped later runs

**Found by** the independent test of the operator's tools, as a lead.

**Symptom.** Before any commit under 0.3.0, a restore lost the runs after its file, although the nodes' backups had them.

**Cause.** A missing version vector counted as an empty one, and an empty vector includes another.

**Fix.** A file without a vector includes no other file, so every node adds its own.

**Test.** `test_backup_without_a_version_vector_does_not_hide_later_runs`.

**Cost.** After a restore of such a file, a node's outdated backup can undo a deletion.
