# The lazy arrays of two checkpoints took each other's values

**Found by** the independent test of Dask.

**Trigger.** The difference of one variable in `analysis` and `analysis~1` was 0 after the input chunks were corrected.

**Cause.** Both had their saved layer names, so Dask merged the graphs.

**Fix.** `load_checkpoint` appends a digest of the checkpoint and cell to each name. Keys are replaced with Dask's
`substitute`, because a fused task also holds names as data.

**Test.** `test_graphs_of_two_checkpoints_keep_their_own_blocks` in `tests/dask_integration/test_bound_inputs.py`.

**Cost.** A layer of a loaded array is materialized when it is first used. Not measured.
