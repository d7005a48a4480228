# Open: `verify` rejects two kinds of right checkpoint

**Found by** the review of the known limits and the independent test of a scientist's workflow.

**Two-valued draws** (`known/known_verify_rejects_two_valued_draws.py`). An item that is true with probability p is saved as
true and false in n fresh executions with probability p(1 - p)^n. That is what a stale item shows too, so no number of
repetitions separates them. A fix must record the entropy that the cell drew, and replay it. Not attempted.

**A replaced Zarr store** (`known/known_verify_rejects_touched_zarr_store.py`). The digest of a `map_blocks` result has Dask
names that xarray derives from the store's modification time. Leaving lazy variables uncompared would hide a stale one, so
the fix belongs in their fingerprint. The packed tasks of both stores are equal. `_hash_layer` adds the name of a layer with a user function,
because only that name separates two layers that may draw other samples or hold other functions. No replacement for it was attempted.

**A deferred write** (`scientist/verify_rejects_deferred_zarr_write.py`). `compute()` changes several caches inside the
Delayed: the store's `_is_open`, a layer's `has_legacy_tasks` and the codec's cached instance. The saved cell changed the
live object and the fresh one a loaded copy, and their digests differ. Excusing a varying variable in later cells would hide
a stale update of a random array, so it is not excused. This third kind no longer occurs, and its script is in `fixed.txt`.

**Cost.** The two open kinds have no fix yet.
