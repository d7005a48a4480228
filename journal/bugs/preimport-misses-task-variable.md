# A task and its local module missed each other's environment variables

**Found by** the review of the manual's limits, and trying other examples of its fix.

**Symptom.** A task removed or changed a variable, and did not get the value that its module then set. A module missed the task's variable if the import was relative,
if it read the variable through a subprocess, or if another task's module had imported it.

**Cause.** The client imports a task's local modules, and none of these cases made the task import them itself.

**Fix.** Relative imports are checked like others. An import is repeated if it named a variable that the task has changed or removed.

**Tests.** `test_task_gets_the_variable_that_its_module_sets` and `test_relative_import_gets_the_variable_that_its_task_set` in `tests/execution/test_task_imports.py`.

**Cost.** A relative import that silently missed the variable [can now be refused](repeated-import-is-refused.md), like an absolute one:
`tasks/unused_variable_fails_task_import.py --relative`.

**Failed attempts.** Both were undone, and their tests in that file are expected to fail.
- Repeating each import that started a program refused helpers that only run `uname` (`tasks/unused_variable_fails_task_import.py`).
- Repeating an indirect preimport lost a cell's later changes to the module (`tasks/repeated_import_loses_cell_mutation.py`).
  A direct one loses them too: `--direct` is expected to fail, and no fix was attempted.

**Since then** [the import is no longer repeated](../task-imports.md), and the tests named here are replaced by those of its error.
