# A restored run that had been collected stopped every `gc`

**Found by** the independent test of the operator's tools.

**Trigger.** A run is pruned and collected after a backup, which is then restored.

**Effect.** `gc` refused even after the notebook had run again.

**Cause.** GC treats every missing manifest as damage.

**Fix.** Restored runs are marked. One without a manifest does not stop GC once its notebook has a later run.

**Test.** `tests/cluster/regressions/restore_adds_collected_checkpoints.py`.

**Cost.** If such a manifest was lost instead, results that only it reached are collected. `fsck` reports the run until
it is pruned.
