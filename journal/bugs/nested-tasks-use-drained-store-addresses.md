# After the original store nodes are drained, every task that submits tasks fails on the running workers

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** `cluster up --stores 4` extends a cluster of two store nodes, and `cluster drain` removes the first two. cluster.toml and the node files
are current, the worker is `up`, and it runs ordinary tasks.

**Effect.** Each nested call fails with a connection error for a removed node, until the worker is restarted.

**Cause.** execution/worker/service.py writes the cluster file for its task processes once, with the store addresses from the worker's start. The
worker itself follows the routing table.

**Fix and test.** See [nested-tasks-after-drain](nested-tasks-after-drain.md).
