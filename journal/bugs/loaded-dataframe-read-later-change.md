# A dataframe from `load_checkpoint` read a file that changed after the load

**Found by** the review of the fix for changed inputs.

**Trigger.** A script loaded a dataframe, a bag or a delayed call, its input file was rewritten, and the script then computed.

**Effect.** The result came from the new file, without an error.

**Cause.** The files were compared only when the value loaded. Its readers hold nothing but a path.

**Fix.** `client/dask/loaded_graphs.py` remembers the loaded expression or output layer by identity. Each computation starts
with `Expr.simplify`, which repeats the check for the loaded parts of its graph.

**Cost.** Each such computation examines the files that the run's Dask cells read. Dask makes equal expressions one object, so
a newly built dataframe that equals a live loaded one is checked like it.

**Test.** `test_file_that_changes_after_the_load_is_refused_at_the_computation` in `tests/dask_integration/test_bound_inputs.py`.

**Later.** Optimized copies are [checked too](optimized-dataframe-read-later-change.md). A change after pickling or during the computation is still unnoticed.
