# A notebook ran without the import that it continues

**Found by** the independent test of the operator's tools.

**Trigger.** `cluster restore` used a backup older than an import. Deleting and collecting the import, or using another cluster, does
the same.

**Effect.** The unchanged notebook globbed no inputs, printed 0 for 15 and committed that.

**Cause.** `load_import_details` returned empty details for an unknown namespace, so absent inputs were no longer assumed.

**Fix.** It raises an error that names the bundle and both remedies.

**Cost.** A user who has all inputs and no import must delete one key from the notebook's metadata.

**Test.** `tests/cluster/regressions/restore_drops_assumed_inputs_of_import.py`.
