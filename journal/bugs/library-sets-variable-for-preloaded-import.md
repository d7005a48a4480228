# An import in a task ignored a variable that a library had set

**Found by** the review of the manual's limits.

**Trigger.** A task calls a loader such as python-dotenv, and then imports a library that reads the variable at import.

**Effect.** The library silently kept its default.

**Cause.** The worker preloads a task's libraries, unless the task's own bytecode assigns to `os.environ`.

**Fix.** Reads of variables during imports are recorded. A task that changes one and only then imports that package fails
with an error that names both, and saves nothing.

**Still open.** Plain Python gives a result. `tests/known_bugs/scripts/execution/task_misses_library_change.py --library-variable` is expected to
fail.

**Test.** `test_task_fails_if_a_library_sets_a_variable_for_a_preloaded_import` in
`tests/identity/test_installed_libraries.py`.

**Cost.** The task also fails if the client had imported the package, so that the default was the right answer.

**Status of the open case.** A fresh process for such tasks [was tried and undone](task-misses-library-change.md).
