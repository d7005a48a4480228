# A task's own import of a local package ignored the client's changes to it

**Found by** the independent test of the fixes for library state.

**Trigger.** A task sets `OMP_NUM_THREADS` and imports a local module that reads another variable.

**Effect.** It ignored `config.THRESHOLD = 7`, and its result's class was not the client's.

**Cause.** An earlier fix left the import to the task for any variable, including the modules that the client had loaded.

**Fix.** A constant key rules out other variables. The loaded modules that a late module imports are sent with the task.

**Test.** `late_import_gets_the_modules_that_the_client_changed` and `unrelated_variable_defers_no_import` in
`tests/reruns/cases/settings.toml`.

**Cost.** Such a task depends on all globals of those loaded modules.
