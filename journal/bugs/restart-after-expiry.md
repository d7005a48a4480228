# `restart` could not apply a renewal after expiry

**Found by** the independent test of the operator's tools.

**Trigger.** The nodes' certificates expire while they run.

**Effect.** `restart` and `credential renew` each named the other.

**Cause.** `restart` first waited for a call to every old process.

**Fix.** With a valid credential of its own, it stops and starts all nodes.

**Test.** `tests/cluster/regressions/restart_cannot_apply_renewal_after_expiry.py`.

**Cost.** That restart is not rolling: all nodes are down at once.
