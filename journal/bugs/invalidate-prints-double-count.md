# `invalidate` printed twice the count of task results

**Found by** an independent test of the fixes.

**Symptom.** A cell with 3 tasks and a guarded output had run twice. `invalidate` reported 6 task results.

**Cause.** It added the counts of the cell and of the execution that wrote the file, which share their tasks. It also counted Dask's layer summaries.

**Fix.** It counts the distinct tasks.

**Test.** `test_invalidate_counts_a_task_of_several_executions_once`.

**Cost.** None.
