# A refused `drain --force` had already stopped the node

**Found by** the independent test of the operator's tools.

**How it showed.** With two store nodes, the command said to add one first, and left the cluster unavailable.

**Cause.** It stopped the node before the cluster checked the request.

**Fix.** It runs the same check on the current placement map first.

**Test.** `test_refused_forced_drain_leaves_the_node_running` in `tests/server/test_command_guards.py`.

**Cost.** One more call to each store node, which waits up to 10 s for an unreachable one.
