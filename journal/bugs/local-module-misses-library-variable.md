# A local module missed a variable that a library set in the task

**Found by** the review of the manual's limits.

**Symptom.** A task called a loader such as python-dotenv and then imported its settings, which had the default value.

**Cause.** The client imports a task's local modules, unless the task's own code assigns to `os.environ`.

**Fix.** After a library has changed a variable, the task imports the module from its file, and keeps that version if it read the variable. If that would lose the client's changes to a local module, the task fails with an error that names both.

**Test.** `test_local_module_gets_the_variable_that_a_library_set_in_the_task` in `tests/execution/test_task_imports.py`.

**Cost.** If the module [reads the variable](library-variable-repeated-every-import.md), each such task executes its body and depends on its whole file.
