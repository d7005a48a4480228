# A Zarr variable in xarray's memory cache counted by its location

**Found by** the independent test of the clients.

**Symptom.** With `xr.open_dataset(store, engine="zarr")`, the second cell that read a variable kept its old count after the store had changed, beside the first cell's new mean.
A task that received the dataset after a rewrite of the store summed the new values, while the notebook held the old ones.

**Cause.** An unmodified cache is encoded as its lazy source ([design](../shared-objects.md)). A netCDF source has its file's digest. A Zarr source has only a path, and relies on observed reads of chunks, which a cache hit does not make.

**Fix.** The source stands for the data only if its encoding has a file's content, or it is in memory. Any other filled cache is data like any other, for Zarr, URLs and unknown backends alike.
Making a cache hit a dependency instead would not have covered tasks.

**Cost.** The first read of such a variable changes the dataset, so its data is saved, and adding an inspection executes the later users of the dataset, and the tasks that receive it. The independent test of this fix showed the latter; `zarr_inspection_reruns_tasks.py` is an expected failure. Datasets with `chunks` have no cache.
My first version also took decoded strings, which are in memory, for such a source; `inspection_added` showed that.

**Tests.** `cached_zarr_variable_is_stale.py` and `task_loses_cached_zarr_variable.py`.
