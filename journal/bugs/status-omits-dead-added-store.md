# A dead store node was missing from status and metrics

**Found by** the independent test of the operator's tools.

**Trigger.** The node was added after the dashboard read its cluster file, and then crashed.

**Effect.** The alert on `recell_node_up` never fired.

**Cause.** The list had only the file's nodes and the live ones.

**Fix.** Store nodes also report the members of their placement map that are down.

**Rejected.** Fetching the map for each status, which needs the coordinator and so would delay a status while etcd is down.

**Test.** `tests/cluster/regressions/metrics_omit_dead_added_store.py`.

**Cost.** A store node's answer to a status request also lists the members that are down.
