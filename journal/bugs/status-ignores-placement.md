# `cluster status` and `restart` ignored the placement map

**Found by** the independent test of the operator's tools.

**Trigger.** A `drain` is interrupted, or `replicas` is edited.

**Effect.** A drained node was `up`, the edited count was reported, and `restart` left a store node down.

**Cause.** Both commands used only the cluster file and the processes.

**Fix.** They read the placement map, and `restart` refuses before it stops a node.

**Test.** `tests/cluster/regressions/status_hides_draining_store.py` and
`test_edit_of_replicas_affects_neither_status_nor_running_nodes`.

**Cost.** Both commands make one more request, and `restart` refuses until an edit of `replicas` is undone.
