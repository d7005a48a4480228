# The first use of Blosc counted as a change of numcodecs

**Found by** the independent test of scientists' notebooks.

**Symptom.** The first cell that read or wrote a Zarr format 2 store ran again after every edit below it. At a partner without the inputs, the edit failed.

**Cause.** `numcodecs.blosc` creates `_MUTEX` and sets `_MUTEX_IS_INIT` on first use. The watch saw that as a setting, so each later user of numcodecs needed the cell replayed.
The audit had missed the names because it finds assignments in Python source, and this module is compiled.

**Fix.** Both names are known caches. To find others, I listed the globals that are None or False in the compiled modules that the audited packages load. There are 16 more.
By their names they are build flags, optional imports and `blosc.use_threads`, which is a real setting; `zmq`'s `_gc` belongs to the engine.

**Tests.** The gate's `zarr` notebook, whose four tests fail without the fix, and `blosc_zarr_store_reruns_upstream_cell.py`.
