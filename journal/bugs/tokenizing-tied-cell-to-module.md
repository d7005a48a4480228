# Editing a helper executed every cell that passed its module's function to Dask

**Found by** the independent test of a scientist's workflow.

**Trigger.** `apply_ufunc(utils.smooth, ...)`, and then an edit of `utils.format_title`. A partner without the inputs
failed.

**Cause.** `tokenize` loads the pickle that it has just made, which counted as a dynamic import of the whole module.

**Fix.** Unpickling by `dask.tokenize` is no use of a module.

**Test.** `tests/dask_integration/regressions/helper_edit_reruns_dask_cells.py`.

**Cost.** No more reruns: the fix only removes a dependency on the whole module.
