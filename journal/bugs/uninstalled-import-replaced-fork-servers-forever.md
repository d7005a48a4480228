# A task that named an uninstalled module never started

**Found by** CI, as a timeout of `task_gets_outdated_generated_module.py`. No release had the bug.

**Trigger.** A task has `try: import optional_package`, and that package is not installed.

**Cause.** The fork server installed its hooks for import-time files while it watched its first preload for patches, so that package
counted as patching the standard library. A task refuses a server with a patching package that it does not use, and an uninstalled
package is in no task's usage. The worker replaced the server, preloaded the same name for the same task, and repeated that without end.

**Fix.** The hooks are installed before the watch begins. A package that the task itself names is never a foreign patch, because no
replacement server could omit it.

**Wrong guess.** That an import-time file kept changing. A log line at that check stayed empty; one at the replacement named the package.

**Test.** `test_task_with_an_uninstalled_optional_import_finishes` in `tests/execution/test_preloaded_libraries.py`.

**Cost.** None known.
