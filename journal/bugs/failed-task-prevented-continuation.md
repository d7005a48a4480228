# A caught task failure prevented the continuation of an older checkpoint

**Found by** the independent test of [the comparison of replayed results](replay-after-upgrade-replaces-task-results.md).

**Symptom.** `--from-cell` on a checkpoint of 0.2.0 was refused if a replayed cell had caught the exception of a task.

**Cause.** The comparison included failed tasks, for which a saved table has no row.

**Fix.** `_check_recomputed_results` omits them.

**Open cases.** Equal results are still refused if their encoding changed between the releases, as for a set of strings, or if threads submit the
tasks in another order. The comparison stays, because it replaces a silent wrong answer. No further fix was attempted.

**Test.** `tests/compatibility/regressions/failed_task_prevents_continuing_after_upgrade.py`. With `--set`, it is expected to fail.

**Cost.** A saved table has no positions. The independent test of this fix showed that a replay is accepted if another call fails than before and
the remaining results are equal, so the rebuilt object differs. It saw the same once with a checkpoint of this release, when a caught failure did not
recur. Both need a task that fails for an unobserved reason, and neither has a test. The fix stays, because the refusal hit every deterministic cell that caught a failure.
