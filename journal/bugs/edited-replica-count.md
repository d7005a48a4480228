# An edited `replicas` was reported but not applied

**Found by** the independent test of the operator's tools.

**How it showed.** After `replicas = 3` was edited into `cluster.toml`, `cluster status` reported three copies while two existed.
After an edit of `partition_count`, a new store node crashed with IndexError.

**Cause.** Nothing compared the node's file with the placement map, which fixes both values at creation.

**Fix.** A store node refuses to start if they differ, and names the original values.

**Test.** `test_edit_of_a_fixed_setting_is_refused` in `tests/server/test_command_guards.py`.

**Cost.** A cluster whose file was edited in this way starts only after the edit is undone.
