# In a kernel, each threshold edit repeated the Dask tasks that ran a program

**Found by** the independent test of the Jupyter kernel.

**Trigger.** Delayed calls ran a subprocess, and the cell that computed them was edited and run again.

**Effect.** All those calls executed again. `recell run` reused them after the same edit.

**Cause.** Equal subprocess calls of successive graphs get separate results, and the replaced execution counted as an earlier graph.

**Fix.** Before an edited cell runs, the counts of its last execution are removed. They stay if that execution updated a variable
or wrote one that the new source does not rebind, or if a later cell called the function: two live values could then share a sample.

**Test.** The two tests of edited cells in `tests/dask_integration/test_distinct_samples.py`.

**Left.** In the cases where the counts stay, and for a cell that ended before its calls, the calls execute again.

**Cost.** An edited cell gets the earlier results of these calls, even if their program draws random numbers.

**Status of the open case.** `test_edited_cell_that_updates_a_variable_keeps_its_subprocess_task` is expected to fail. No attempt is recorded.
