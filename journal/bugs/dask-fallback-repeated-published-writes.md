# A call that moved to the kernel changed its files twice

**Found by** the independent test of clients.

**Trigger.** A delayed function received an array from Zarr, or mutated a persisted block, and updated a total in a
file. The total grew twice.

**Cause.** Reports of mutated operands are read after the tasks have published their files. The call and its descendants
then ran again. Reading a Zarr 3 array also counted as a mutation, because its codec caches a numcodecs object.

**Fix.** A codec is encoded without its cached properties. If the tasks to repeat have replaced or deleted a file that
they read, `compute()` raises an error that names the file, as it does after an update in place.

**Test.** `test_reading_a_zarr_array_is_no_mutation` and `test_call_that_moves_to_the_kernel_changes_a_file_once`.

**Cost.** Such a `compute()` fails where Dask's threads succeed, and needs `scheduler="threads"`.
