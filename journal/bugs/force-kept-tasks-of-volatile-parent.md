# `%%recell force` reused the tasks of a volatile parent

**Found by.** The review of the known limits.

**Symptom.** An edited, forced cell got the old result of a task that a `cache=False` task submitted.

**Cause.** Nested tasks were found only through their parent's saved entry.

**Fix.** The task group carries an id of the forced execution, so a parent discards the results of the calls that it submits. An index
entry under that id marks each handled call, so that equal calls share the new result.

**Test.** `test_edited_cell_replaces_the_results_of_its_tasks` and `test_volatile_parents_share_the_new_result_of_their_task` in
`tests/notebook/test_forced_cells.py`.

**Cost.** `TaskGroup` has a new optional field. Each forced call adds one index entry.
