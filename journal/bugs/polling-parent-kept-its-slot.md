# Parents that polled their nested tasks stopped the cluster

**Found by** the independent test of the core.

**Symptom.** With `while not ref.done()` or `add_done_callback` in one parent per slot, no task of any user ran again.

**Cause.** Only a blocking wait freed a parent's slot.

**Fix.** A task that finds a nested call unfinished counts as waiting until that call's whole `map` has finished.

**Test.** `test_parent_that_polls_frees_its_slot`.

**Cost.** A parent that computes after a poll runs beside the task that took its slot.
