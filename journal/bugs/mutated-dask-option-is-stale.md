# An array in `dask.config` was changed in place unnoticed

**Found by** the review of the design.

**Trigger.** A cell put an array into `dask.config`, and a later one assigned an element.

**Cause.** Only saved options were compared by content, and an array under a key of the user's is not saved, because it may be a
secret.

**Fix.** The digest of an unsaved value is kept in memory. A cell that changes it counts as setting the option.

**Test.** `tests/notebook/regressions/mutated_dask_option_is_stale.py`.
