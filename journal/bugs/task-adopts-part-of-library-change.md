# A task adopted only part of a library change

**Found by** the independent test of the fixes for library state.

**Trigger.** A cell and a task call an idempotent setup function, or a wrapper keeps its original under a private name.

**Effect.** A list got its item twice, or the task failed.

**Cause.** Tasks adopted public lists and wrappers, but no private names.

**Fix.** A private name of a replaced callable is sent too. A list is not sent if the task names a function of that module
which extends it and [reads](task-dropped-library-list.md) and assigns a private global. Sending private flags was rejected, because one may describe native state or a
table that is not sent.

**Test.** `task_repeats_the_idempotent_setup_of_a_library` and the case after it in `tests/reruns/cases/settings.toml`.

**Cost.** Such a task lacks the client's other items of that list. A flag on a class or an instance is not recognized.
