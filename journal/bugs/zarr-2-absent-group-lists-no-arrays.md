# With Zarr 2, a group from `load_checkpoint` is silently empty if its directory is absent

**Found by** an independent test with the oldest supported libraries.

Needs Zarr 2.

**Trigger.** A notebook opens a group. Its directory is then moved, and a script sums the arrays of the checkpoint's group. The sum is 0, with no
error. The control leaves the directory in place.

**Cause.** `BoundDirectoryStore` in fingerprint/adapters/zarr_2.py checks only `__contains__` and `__getitem__`, and inherits `listdir`, which returns
no names for an absent directory.

**Fix.** Listing a bound store checks that its directory exists, also with Zarr 3.

**Test.** `tests/dask_integration/regressions/zarr_2_absent_group_lists_no_arrays.py`.

**Cost.** One check of the directory per listing, and an error if it is absent; not measured.
