# Hashing an input failed while the store was full

**Found by** the promise check under faults.

**Trigger.** `load_checkpoint` of a lazy array raised `StorageFullError` during the fill-disk fault.

**Cause.** The check for changed inputs hashed the files of every Dask value at load. New digests are published for
other clients, and a full store refuses that.

**Fix.** A refused digest is dropped. An array that is saved by layer hashes nothing when it loads.

**Test.** `test_lazy_values_load_from_a_nearly_full_store` and
`test_digest_that_a_full_store_refuses_is_still_returned`.

**Cost.** Other clients hash a file again if its digest was dropped; not measured.
