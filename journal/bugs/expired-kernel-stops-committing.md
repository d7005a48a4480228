# A kernel stopped committing after an expiry and a restore

**Found by** the independent check of request histories.

**Trigger.** A kernel's session expired once. Later it restored a checkpoint with invalidated tasks.

**Effect.** Every later commit failed and blamed `gc`.

**Cause.** After an expiry, any cell that this client had not committed needed all its task entries.

**Fix.** The cells of a loaded checkpoint count as committed.

**Rejected.** Forgetting the expiry after the next commit. A cell that is running then may have lost its first tasks.

**Test.** `tests/notebook/regressions/expired_kernel_stops_committing_after_restore.py`.

**Cost.** A commit no longer requires the task entries of a loaded checkpoint's cells, so it can name tasks that were invalidated.
