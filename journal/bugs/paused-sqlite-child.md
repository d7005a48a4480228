# A paused SQLite child blocked every failover

**Found by** the review of the known limits.

**Trigger.** All processes of a store node are stopped while its child holds the write lock.

**Effect.** The cluster stopped until they continued.

**Cause.** The failover needs that lock.

**Fix.** A node whose wait for the lock times out kills the stopped children of that database.

**Test.** `test_paused_child_that_holds_the_write_lock_is_killed`.

**Cost.** A child that a cgroup freezes, or that another account runs, is not covered.

**Status of the open case.** `test_frozen_child_that_holds_the_write_lock_is_killed` is expected to fail. Only stopped children are killed, and a
frozen one does not count as stopped. No attempt is recorded.
