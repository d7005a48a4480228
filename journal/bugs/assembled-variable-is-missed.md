# A variable whose name a subprocess assembles is no input

**Found by** the review of the manual's limits.

**Trigger.** `bash -c 'name=${prefix}ID_SIZE; eval echo \$$name'`, and the variable changes. This bug is open.

**Effect.** The cell is restored.

**Cause.** `getenv` is no system call, and a shell copies all variables at its start, so no read can be observed.

**Failed attempt.** Making all variables inputs of work that runs a program fixed the case. But any unrelated variable then
reran every such cell and task, and three tests of reuse in `tests/tracing/test_environment_inputs.py` failed. It was undone.

**Test.** `known/known_unobserved_environment_is_stale.py --assembled-variable`, which is expected to fail.

**Cost.** There is no fix yet. The one attempt cost the reuse of all work that runs a program whenever any variable changed.
