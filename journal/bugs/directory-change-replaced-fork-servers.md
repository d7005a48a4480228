# Tasks from another directory replaced all of a worker's fork servers

**Found by** the independent test of import records, before their release.

**Trigger.** Tasks from two directories alternate on a worker, and use a library that asks for the working directory at import, as intake-esm does through itables.

**Effect.** Each alternation made the worker import every library again, for all users. A map of 30 tasks that use xarray took 3.9 to 6.2 s instead of 0.1 s.

**Cause.** Such a library is imported by the task process. When that process got a task from another directory, it reported the library as if the fork server had loaded it.

**Fix.** An outdated import that a task made ends only its own process.

**Test.** `test_tasks_from_other_directories_keep_the_fork_server` in `tests/reruns/test_import_inputs.py`.
