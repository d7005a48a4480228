# `cluster restore` reverted an idle kernel's pin

**Found by** the independent test of the operator's tools.

**Symptom.** After a restore, `gc` deleted a checkpoint that a kernel had loaded since the backup.

**Cause.** A kernel keeps one pin id, and the merge added only absent pins. A pin's change also did not advance the version vector, so nodes could skip the merge.

**Fix.** Changes of pins are marked and copied like commits. A recovery keeps the checkpoints of every version of a pin, so it depends on no clock.

**Test.** `test_restore_keeps_a_pin_that_was_replaced_after_the_backup`.

**Cost.** Each pin and unpin adds a round trip and a small fsynced file on up to three nodes, not measured. A recovered pin keeps its older
checkpoints until the kernel replaces it or it expires.
