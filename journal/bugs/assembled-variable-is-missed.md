# A variable whose name a subprocess assembles is no input

**Found by** the review of the manual's limits.

**Trigger.** `bash -c 'name=${prefix}ID_SIZE; eval echo \$$name'`, and the variable changes.

**Effect.** The cell is restored.

**Cause.** `getenv` is no system call, and a shell copies all variables at its start, so no read can be observed.

**Failed attempt.** Making all variables inputs of work that runs a program fixed the case. But any unrelated variable then
reran every such cell and task, and three tests of reuse in `tests/tracing/test_environment_inputs.py` failed. It was undone.

This is [a limit](../limits-of-observation.md).
