# Open: `verify` rejects a checkpoint whose Zarr store was copied or touched

**Found by** the review of the known limits.

**Symptom.** A right checkpoint is reported as stale.

**Cause.** The digest of a `map_blocks` result has Dask names that xarray derives from the store's modification time. The packed tasks of both stores
are equal.

**Why it is open.** No fix was attempted. Leaving lazy variables uncompared would hide a stale one, so the fix belongs in their fingerprint.
`_hash_layer` adds the name of a layer with a user function, because only that name separates two layers that may draw other samples or hold other
functions.

**Test.** `tests/known_bugs/scripts/verification/verify_rejects_touched_zarr_store.py`, expected to fail.

**Cost.** There is no fix.
