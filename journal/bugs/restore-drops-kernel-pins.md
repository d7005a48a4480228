# After `cluster restore`, `gc` deleted the values of idle kernels

**Found by** the independent test of the operator's tools, as a lead.

**Symptom.** The coordinator was lost and restored while a kernel was idle. After `gc --keep-unused 0s`, a Ref in one of the kernel's unsaved
variables had no content. The default retention kept it.

**Cause.** Backups had no pins, and an idle kernel does not renew its own.

**Fix.** Backups have the pins of kernels. A restored pin keeps what remains of its checkpoints, and stops neither `gc` nor `fsck` if they are gone.

**Test.** `test_restore_keeps_the_pin_of_an_idle_kernel`.

**Cost.** The pin of a kernel that ended after the backup keeps its data for up to 14 days.
