# `gc` kept a recovered node out for nine minutes

**Found by** [the institute's day](../institute-day.md) on 75 machines.

**How it showed.** A store process that had been declared down twice could not rejoin until a cycle of 14 minutes had ended, and its substitutes carried its load.

**Cause.** The rule dated from the time when each return of a node restarted the cycle. Most of such a cycle is compaction, also when it has deleted nothing.

**Fix.** [The deferral is bounded, and busy nodes postpone a compaction that frees little](../gc-on-busy-nodes.md).

**Test.** `test_node_that_failed_twice_rejoins_during_a_long_cycle` in `tests/gc/test_degraded_cluster.py`, and `tests/gc/test_busy_nodes.py`.
