# After a restore, an appending task hung on a worker that had kept running

**Found by** the independent test of the operator's tools.

**How it showed.** The call never returned, and nothing was logged.

**Cause.** A restored coordinator began again at GC epoch 1. The worker kept its higher epoch, so each attempt was refused and leased again.

**Fix.** `restore` sets the epoch to the Unix time, which exceeds any count of cycles. Saving the epoch in backups would miss later cycles.

**Test.** `test_restore_does_not_lower_the_gc_epoch` in `tests/cluster/replication/test_changed_disks.py`.

**Cost.** None.
