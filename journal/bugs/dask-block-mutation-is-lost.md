# In-place changes of persisted blocks were lost

Found by the independent test of Dask.

**Symptom.** `block += 1` on a persisted masked array or DataArray, and `np.add(block, 1, block)`, left the array
unchanged.

**Cause.** Operands were watched by three class names, and formulas recognized only `out=`.

**Fix.** Every operand with a numpy array protocol is watched, and a call that may pass `out` by position is no
formula. A tuple that holds an array is watched too, which is how `xarray.map_blocks` passes a block.

**Test.** `test_mutation_reaches_a_persisted_masked_block` in `tests/dask_integration/test_process_local_state.py`,
and `tests/reruns/cases/dask_inputs.toml`.

**Cost.** More operands are hashed before and after a call. Not measured.
