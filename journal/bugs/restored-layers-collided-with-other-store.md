# A restored dataset was merged with the store that it was first opened from

**Found by** the independent test of Dask.

**Trigger.** Two directories had equal notebooks and Zarr metadata. The second restored the opening cell, opened the
first one's store too, and got a difference of 0. A repeated opening cell collided with its own persisted blocks in the
same way.

**Cause.** xarray names layers by absolute path and time. A restored layer keeps its name, but reads the store of its
new directory.

**Fix.** The notebook's directory and the continued checkpoint are part of the name of each lazy array that xarray
chunks. Changing only the token of `open_dataset` missed a later `chunk()`. A repeated cell has a key of
its own.

**Test.** `tests/dask_integration/regressions/restored_array_collides_with_other_store.py` and `tests/reruns/cases/dask_inputs.toml`.

**Cost.** The Dask names of such arrays differ between copies of a project and between continued checkpoints; the effect on reuse was not measured.
