# Any edit of a cell that set an environment variable reran the users of a local module

**Found by** the independent test of import records, before their release.

**Trigger.** A local module has a global that cannot be serialized, such as a lock. Its importing cell, or the module itself, sets any
environment variable, such as `OMP_NUM_THREADS`.

**Effect.** Every edit of that cell, and of any other module that it read, executed all cells that call the module.

**Cause.** The tracer does not report reads of a value that the cell assigned, so the cell's source and all of its inputs stood for that value.

**Fix.** The values of the assigned variables are hashed when the import begins. What the module assigns itself follows from its own inputs.

**Test.** `test_only_the_value_of_a_variable_that_the_importing_cell_set_counts` in `tests/reruns/test_import_inputs.py`.
