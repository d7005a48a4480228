# Restored masked arrays no longer shared their fill value

**Found by** the review of the manual's limits.

**Trigger.** `scaled = values * 2`, then an edited cell sets `values.fill_value`.

**Effect.** `scaled.filled()` used the old value.

**Cause.** The array of the fill value was saved as unaliased.

**Fix.** It is linked between variables like a shared index.

**Test.** `fill_value_reaches_derived_array` in `tests/reruns/cases/index_labels.toml`.

**Cost.** A fill value that equals the default is still not shared. numpy stores it at the first read, so saving it
would make each read a mutation.

**Failed attempt.** Linking a stored default too gave the right answer.
But adding `values.filled()` to a cell then executed the later readers of `values`, as
`read_of_default_fill_value_is_no_change` shows. That is far more common, so the change was undone.
This is now [the meaning of a restored value](../limits-of-observation.md#state-and-identity).
