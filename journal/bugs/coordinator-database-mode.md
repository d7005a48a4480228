# Other accounts could read `coordinator.sqlite`

**Found by** the independent test of the operator's tools.

**How it showed.** The file had mode 0644, so names and the audit record were readable in a directory of mode 0755.

**Cause.** SQLite created it with its default mode.

**Fix.** The file is created with mode 0600, or changed to it, before SQLite opens it.

**Test.** `test_cluster_files_stay_private_and_intact` in `tests/server/test_command_guards.py`.

**Cost.** None.
