# A cell that an outage kept from being saved was replayed to another value

**Found by** an independent test of Jupyter under faults.

**Symptom.** After `%recell restore`, the variable had the value of the edited input file, with no error.

**Cause.** `Executor.abandon_cell` marked the values as unsaved without a `partial_digest`, so a replay had nothing to compare.

**Fix.** It keeps the digests, and a replay that gives other values is refused.

**Test.** `test_cell_that_could_not_be_saved_is_not_replayed_to_other_values` in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** Such a variable cannot be read after a restore until its cell runs again.
