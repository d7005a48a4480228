# A waiting `drain` blocked the `up` that it needed

**Found by** the independent test of the operator's tools.

**How it showed.** With one of three store nodes down, `drain` of another waited, and `up`, `down` and `credential issue` hung silently.

**Cause.** `drain` held the cluster directory's lock during its unbounded wait. `restart` could do the same.

**Fix.** `drain` takes the lock only to remove the node, and reads `cluster.toml` again under it. `restart` fails once partitions
have been unavailable for its `--timeout`.

**Test.** `test_waiting_drain_lets_up_start_the_node_that_it_needs` in `tests/server/test_command_guards.py`. The change to `restart` has no test.

**Cost.** None.
