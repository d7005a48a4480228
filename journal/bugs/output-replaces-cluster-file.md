# `credential issue -o` replaced the administrator's cluster file

**Found by** the independent test of the operator's tools.

**How it showed.** `recell credential issue alice -o DIR/cluster.toml` destroyed the admin credential and the list of nodes.
`recell cluster backup FILE` could do the same.

**Cause.** Neither command checked its output path.

**Fix.** Both refuse the cluster's own configuration, key, pid and coordinator files.

**Test.** `test_cluster_files_stay_private_and_intact` in `tests/server/test_command_guards.py`.

**Cost.** None.
