# Installing xxhash changed `tokenize` and reran nothing

**Found by** the review of known limits.

**Trigger.** A cell derived a seed from the token of an array.

**Cause.** Dask's optional hash packages counted as affecting only the names of tasks.

**Fix.** They are inputs of work whose own code tokenizes a buffer.

**Test.** `tests/reruns/cases/dask_inputs.toml`.

**Cost.** Such work executes again when one of those packages is installed, upgraded or removed.
