# A loaded Zarr array read another store after its path was switched

**Found by** the independent test of Dask. A reading of the fix found the copy.

**Symptom.** A retargeted link or a swapped directory gave another version's unread chunks. So did a colleague's older copy of the project.

**Cause.** Only the times below the store's root were examined.

**Fix.** One [proof of age](../observed-lazy-reads.md#ages) covers the whole path, for files and chunks alike.

**Test.** `tests/dask_integration/test_lazy_value_matrix.py`.
