# Closing a restored chunked dataset closed every other dataset

**Found by** the independent test of the clients.

**Trigger.** A cell replaces or removes the file of one dataset, and closes a restored chunked one.

**Effect.** The first dataset read the new file, or lost its data.

**Cause.** The saved `_close` of a chunked dataset emptied xarray's file cache.

**Fix.** It is saved as a `FileCloser` with the dataset's own paths. One that xarray's file managers do not explain, or that a release
saved, still closes all files, except those already replaced or removed.

**Test.** `test_restored_chunked_dataset_closes_only_its_own_files` in `tests/notebook/test_restored_datasets.py`.

**Cost.** A chunked dataset's value lists its paths once more.
