# A store node overwrote another cluster's backup before refusing its directory

**Found by** the independent test of the operator's tools.

**How it showed.** After the loss of the coordinator and the cluster directory, `cluster up` created a new cluster over the old
`data=` directories. Each node refused its directory, but had already replaced the only record of the notebooks' names.

**Cause.** The backup service ran before the ownership check, and took another cluster's backup for a corrupt one.

**Fix.** A node checks the owner of the backup and of the storage before it writes a backup or changes the coordinator.

**Test.** `test_data_directory_of_another_cluster_keeps_its_backup` in `tests/server/test_lost_state.py`.

**Cost.** None.
