# A caught task failure prevented the continuation of an older checkpoint

**Found by** the independent test of [the comparison of replayed results](replay-after-upgrade-replaces-task-results.md).

**Symptom.** `--from-cell` on a checkpoint of 0.2.0 was refused if a replayed cell had caught the exception of a task.

**Cause.** The comparison included failed tasks, for which a saved table has no row.

**Fix.** `_check_recomputed_results` omits them.

**Test.** None yet.

**Cost.** None is known.
