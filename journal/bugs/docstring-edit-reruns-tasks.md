# Open: an edit of a docstring reruns its tasks

**Found by** the review of the known limits.

**Symptom.** They execute with the same results.

**Cause.** Docstrings are part of a function's identity.

**Why it is open.** No attempt is recorded. Leaving them out [is unsound](../checking-pickles.md#docstrings-stay-in-a-tasks-identity), because a read
of `__doc__` cannot be observed.

**Test.** The case `docstring` of `test_irrelevant_edit_executes_no_task`, expected to fail.

**Cost.** There is no fix.
