# Array operators did not depend on `np.seterr`

**Found by** the independent test of cells.

**Trigger.** `np.seterr(all="raise")` was added or removed above a cell that computed with array variables and named no numpy function.

**Effect.** The cell was restored without its error, or with its fallback value.

**Cause.** An array's pickle names recell's adapter and not numpy, so numpy was not among the cell's libraries.

**Fix.** An adapter counts as its library for options.

**Test.** `error_mode_reaches_array_operators` in `tests/reruns/cases/settings.toml`.

**Cost.** Every cell that reads an array variable executes again after numpy's options change.
