# After a restore, an imported notebook used a deleted import

**Found by** the independent test of the operator's tools.

**Symptom.** The unchanged notebook executed every cell and task, and replaced the author's values.

**Cause.** The backup had the record of an import that was since deleted and repeated. `resolve_namespace` chose between the two by their nonces.

**Fix.** It prefers an import that its notebook's last run uses.

**Test.** `tests/cluster/regressions/restore_binds_notebook_to_collected_import.py`.

**Cost.** One catalog read per import, if several match.
