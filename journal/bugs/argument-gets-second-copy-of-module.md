# A function argument had other globals than the task

**Found by** the independent test of tasks.

**Trigger.** A task sets a module's setting and calls a function of that module that it got as an argument, or looks
that function up in a table.

**Effect.** The function used the old setting, and the lookup failed. Both answers were saved.

**Cause.** Each payload rebuilt its own modules and functions. Only classes were matched with the task's.

**Fix.** `fingerprint/shared_scopes.py` loads such a payload again into the task's modules, if all common globals are
equal, and reuses the task's equal named functions.

**Test.** The three tests `test_function_argument_*` in `tests/fingerprint/test_function_snapshots.py`.

**Cost.** Such an argument is loaded twice, the common globals are hashed, and the task's function is loaded again for
the next call. An argument from another time keeps its own globals.
