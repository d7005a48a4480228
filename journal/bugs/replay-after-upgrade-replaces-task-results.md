# A replay after an upgrade put new task results into an unsaved object

**Found by** the independent test of the operator's tools.

**Symptom.** With `--from-cell` on a checkpoint of 0.2.0, a rebuilt SQLite connection had other random samples than the checkpoint.

**Cause.** Fingerprints have changed, so the replay's tasks execute again. Nothing compared their results.

**Fix.** If such a record has an unsaved variable, the results must equal those in its task tree. Otherwise the replay fails and names the task.

**Test.** `tests/compatibility/regressions/replay_after_upgrade_replaces_task_results.py --refusal`.

**Cost.** The replay also fails if only the encoding of a result has changed.

**Still open.** The tasks execute again, and nondeterministic ones prevent the continuation: `tests/compatibility/regressions/replay_after_upgrade_replaces_task_results.py` is expected to fail.
Serving the old results was not attempted.
