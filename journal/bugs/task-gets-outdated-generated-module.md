# A task that wrote a module imported its previous version

**Found by** the independent test of clients.

**Trigger.** A task writes `parameters.py`, or puts another on `sys.path`, and then imports it.

**Effect.** It got the values of the previous run.

**Cause.** The client imports a task's local modules before the task starts.

**Fix.** If the task's staged file or search path gives other content, the task repeats the import from that file. It fails if that would
[lose the state of another module](repeated-import-is-refused.md). A write after the task had left staging [was missed](unstaged-task-imported-outdated-module.md) at first.

**Test.** `test_task_imports_the_module_that_it_replaced` in `tests/execution/test_late_imports.py`.

**Cost.** Each such task ends its process.
