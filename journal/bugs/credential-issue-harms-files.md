# `credential issue` harmed the cluster's own files

**Found by** the independent test of the operator's tools.

**Trigger.** `-o` names a file in a data directory, or root runs the command.

**Effect.** A node's backup was overwritten, or the service account could not read `issued.json`.

**Cause.** Data directories were not reserved, and a replaced file belongs to its writer.

**Fix.** Data and log directories are reserved, and root keeps the owner of a file of the directory's owner.

**Test.** `test_cluster_files_stay_private_and_intact` and `test_root_leaves_the_ledger_to_the_service_account`.

**Cost.** `-o` is refused for any path in a data or log directory.
