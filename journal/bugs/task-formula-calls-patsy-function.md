# A formula in a task called patsy's function instead of the notebook's

**Found by** the review of the manual's limits.

**Trigger.** The task computes the formula or reads it from a file, or the notebook's `scale` is a `partial`.

**Effect.** The fit silently used patsy's `scale`.

**Cause.** Only plain functions that a constant or an argument calls were shipped.

**Fix.** Any callable counts. A task whose environment has patsy or formulaic also gets each callable global that
shadows one of their functions or a builtin. Any other missing name raises an error.

**Test.** `formula_calls_partial` and `computed_patsy_formula` in `tests/reruns/cases/quoted_functions.toml`.

**Cost.** Such a task is encoded twice, and reruns when one of those globals changes.
