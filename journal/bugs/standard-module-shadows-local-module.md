# A task cannot import a local module by name once its worker has loaded a library of that name

**Found by** the independent stress test.

**Trigger.** A task calls `import_module("statistics")` beside a local `statistics.py`, after another client's task made
the worker load the standard module.

**Effect.** The task fails with an error that names both. No wrong result is saved, and an import statement works.

**Cause.** The fork server keeps the standard module for all users.

**Fix.** If the library was only preloaded, and the task's code does not name it, the task's process drops it and imports the local module, as on a new worker. The error remains for a library that recell or the task uses.

**Test.** `test_local_module_replaces_the_library_of_another_task` in `tests/execution/test_preloaded_libraries.py`.

**Cost.** That process runs no other task.
