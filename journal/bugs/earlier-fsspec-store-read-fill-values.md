# An fsspec Zarr store that 0.2.0 saved gave fill values

**Found by** the review of the known issues.

**Symptom.** From `load_checkpoint`, it read the present chunks, and fill values if they were absent.

**Cause.** That release saved the store by its own pickle, so no code of recell ran when it loaded.

**Fix.** Loading a checkpoint of an earlier release gives `FsspecStore` a `__setstate__`, which binds a local store as this release binds its own.

**Test.** `tests/compatibility/test_lazy_zarr.py`.

**Cost.** Such a store is read-only.
