# A task adopted only part of a library change

**Found by** the independent test of the fixes for library state.

**Trigger.** A cell and a task call an idempotent setup function, or a wrapper keeps its original under a private name.

**Effect.** A list got its item twice, or the task failed.

**Cause.** Tasks adopted public lists and wrappers, but no private names.

**Fix.** A private name of a replaced callable is sent too, and a list is sent [with the flags of its module](task-repeats-guarded-setup.md).

**Test.** `task_repeats_the_idempotent_setup_of_a_library` and the case after it in `tests/reruns/cases/settings.toml`.

**Cost.** More of a library's changed state is sent to tasks; not measured.
