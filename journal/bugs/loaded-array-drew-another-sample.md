# A loaded array drew another sample than its run

**Found by** an independent test of bundles and Dask.

**Symptom.** A variable maps a stochastic function over an array, and the run computes it. From `load_checkpoint`, it silently had other values at a partner,
after an `invalidate`, and in its second computation. A function whose result merely varies had them too, if only the defining cell had computed it.

**Cause.** Only summaries led to a checkpoint's blocks. Random stages had none, and a variable has none until its cell ends. Their calls were ordinary tasks.

**Fix.** Random blocks get summary tables of their own, which only `load_checkpoint` uses. Any other call of a loaded graph is looked up in the checkpoint's import
too, with the first sample of a function that drew in the run. A result that differs from the one in the task tree is an error (`client/dask/recorded_calls.py`).

| Rejected, without building it | Defect |
| --- | --- |
| Fingerprints alone | Equal calls are numbered within a graph, so one block of `da.zeros(n).map_blocks(simulate)` would get the first block's sample. |
| A summary for the defining cell, when it ends | Its key has the function's globals at that time, which may differ from those of the computation. That would be a stale answer in plain runs. |

**Left.** The first defect remains for part of a variable that only its defining cell computed: `test_part_of_a_random_variable_that_only_its_own_cell_computed`.

**Tests.** `imported_checkpoint_array_ignores_saved_blocks.py` and `checkpoint_array_draws_again_at_second_use.py` in `tests/dask_integration/regressions/`.
