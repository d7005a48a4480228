# The documented renewal cannot recover a cluster whose node certificates have expired

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** The store nodes' certificates expire while they run. The operator runs `credential renew`, which says to run `cluster restart`. The
script shortens the certificates' lifetime with the test cluster's own CA.

**Effect.** `restart` restarts nothing, and fails with "an administrator must run `recell credential renew`". Each command names the other, and the
cluster stays unusable.

**Cause.** server/launcher.py, `restart_cluster`, first waits for a TLS call to every old store process.

**Fix and test.** See [restart-after-expiry](restart-after-expiry.md).
