# An attached import hid lost results from `fsck`

**Found by** an independent test of checkpoints.

**How it showed.** While any import was attached, `fsck` exited with 0 although an unrelated notebook had lost a task's result.

**Cause.** A key does not show its namespace, so `fsck` excused the absent blobs of every entry.

**Fix.** It excuses only the blobs that an attached bundle holds.

**Test.** `attached_import_hides_loss_from_fsck.py`.

**Cost.** `fsck` reports the blobs of an attached bundle as missing while that bundle is unreadable.
