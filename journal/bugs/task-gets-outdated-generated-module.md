# A task that wrote a module imported its previous version

**Found by** the independent test of clients.

**Trigger.** A task writes `parameters.py`, or puts another on `sys.path`, and then imports it.

**Effect.** It got the values of the previous run.

**Cause.** The client imports a task's local modules before the task starts.

**Fix.** The import statement fails with a message if the task's staged file or search path gives other content. Importing
the new file instead would leave two versions of the module in the task. A write is not seen once the task has left staging.

**Test.** `test_import_of_a_module_that_the_task_replaced_fails` in `tests/execution/test_late_imports.py`.
Plain Python gives a result, so `jupyter/task_gets_outdated_generated_module.py` is still expected to fail.

**Cost.** Such a task must use `runpy.run_path`.

**Open case.** A module that is selected through `sys.path`: `jupyter/task_gets_outdated_generated_module.py --path`, which is expected to fail.
