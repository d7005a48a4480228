# A loaded graph bypassed the checks of its inputs

**Found by** computing values from `load_checkpoint` in 32 ways, after a change of a file whose path their function computes.

**Symptom.** A pickled array, `to_npy_stack` and `to_orc` gave values from the changed file, without an error.

**Cause.** An array's pickle lacked the commit time and the fact that it has a user function. Those two writers, like `to_hdf`, call a scheduler without `compute`.

**Fix.** The pickle has both. The hook in `get_scheduler` finds the writer's collection, and checks it before and after the call. With `compute=False`, the result inherits the checks.

**Test.** `test_computed_path_is_checked_for_a_pickled_array_and_for_writers_that_call_a_scheduler`. A dataframe's `to_hdf` did not run, for lack of PyTables.
