# `invalidate` kept the execution that wrote a guarded file

**Found by** the independent test of the core.

**Symptom.** A cell or task wrote a file unless it existed, and the notebook ran twice. After `invalidate` and the file's
deletion, the old content was restored.

**Cause.** Only the last run's execution was discarded, which had found the file present.

**Fix.** `invalidate` also discards the executions in the notebook's log that wrote the cell's guarded files, with their tasks. It
then looks the cell up in the index, and discards each execution that wrote an absent file which the cell found present. That
finds the writers that were pruned or ran under another name.

**Test.** `tests/invalidation/regressions/invalidate_keeps_result_of_guarded_output.py`, also with `--task` and `--other-name`.

**Cost.** For a cell with a guarded file, `invalidate` reads every checkpoint of the notebook.
