# `verify` rejected a deferred Zarr write

**Found by** the independent test of a scientist's workflow.

**Symptom.** A right checkpoint was reported as stale.

**Cause.** `compute()` changes several caches inside the Delayed: the store's `_is_open`, a layer's `has_legacy_tasks` and the codec's cached
instance. The saved cell changed the live object and the fresh one a loaded copy, and their digests differed.

**Fix.** It no longer occurs; the change that ended it is not recorded. Excusing a varying variable in later cells was rejected, because it would hide
a stale update of a random array.

**Test.** `tests/verification/regressions/verify_rejects_deferred_zarr_write.py`.

**Cost.** None is known.
