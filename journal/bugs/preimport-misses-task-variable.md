# A task and its local module missed each other's environment variables

**Found by** the review of the manual's limits, and trying other examples of its fix.

**Symptom.** A task removed or changed a variable, and did not get the value that its module then set. A module missed the task's variable if the import was relative,
if it read the variable through a subprocess, or if another task's module had imported it.

**Cause.** The client imports a task's local modules, and none of these cases made the task import them itself.

**Fix.** Relative and indirect imports are checked like others. An import is repeated if it named a variable that the task has changed or removed,
or if it started a program through `subprocess` and a library has changed any variable.

**Tests.** In `tests/execution/test_task_imports.py`: `test_task_gets_the_variable_that_its_module_sets`, `test_relative_import_gets_the_variable_that_its_task_set`,
`test_subprocess_of_a_module_gets_the_variable_that_a_library_set` and `test_import_is_repeated_for_a_module_that_another_task_imported_indirectly`.

**Cost.** After `load_dotenv()` in a task, a module that runs any program at import executes in each task, and its import [can be refused](repeated-import-is-refused.md).
