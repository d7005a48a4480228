# A kernel's checkpoint shared other objects than the kernel

**Found by** the independent test of Jupyter.

**Symptom.** After `%recell restore`, a defensive copy was an alias again, and an xarray variable had the years of another one.

**Cause.** The kernel dropped and reordered executions and compared only the values. A record names the variables and indexes of its predecessors.

**Fix.** A selection is applied to an empty state, and committed only if its values, groups, shared indexes, array caches and settings equal the
kernel's. Otherwise all executions are committed.

**Test.** `test_checkpoint_has_the_sharing_of_the_kernel` in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** A checkpoint can keep more superseded executions. Not measured.
