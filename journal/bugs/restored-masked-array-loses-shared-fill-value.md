# Restored masked arrays no longer shared their fill value

**Found by** the review of the manual's limits.

**Trigger.** `scaled = values * 2`, then an edited cell sets `values.fill_value`.

**Effect.** `scaled.filled()` used the old value.

**Cause.** The array of the fill value was saved as unaliased.

**Fix.** It is linked between variables like a shared index.

**Test.** `fill_value_reaches_derived_array` in `tests/reruns/cases/index_labels.toml`.

**Cost.** A fill value that equals the default is still not shared. numpy stores it at the first read, so saving it
would make each read a mutation.
