# Open: adding `Client()` reruns some Dask calls

**Found by** the review of the known limits.

**Symptom.** A call whose function has a mutable global executes again.

**Cause.** Without a `Client`, such a call is [checked for mutations](../dask-local-semantics.md#mutation).

**Why it is open.** No attempt is recorded. That check took several times the CPU time of a trial graph with large globals, so calls under a `Client`
omit it.

**Test.** The case `added Client` of `test_irrelevant_edit_executes_no_task`, expected to fail.

**Cost.** There is no fix.
