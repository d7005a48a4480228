# An import in a task ignored the variable that the task had set

**Found by** the independent test of tasks.

**Trigger.** A task set `os.environ["SCENARIO"]` and then imported a library or a local module that reads it.

**Effect.** The module had the default setting.

**Cause.** The client imports local modules at submission, and the worker preloads libraries.

**Fix.** If the bytecode assigns to `os.environ` and has an import statement, each call runs in a new process of a fork server that preloads
nothing. A local module that reads the environment, and that the client has not imported, is left to the task. An assignment inside a
library is not recognized.

**Test.** `test_import_in_a_task_follows_the_variable_that_it_set` in `tests/execution/test_task_isolation.py`.

**Cost.** Each call of such a task imports its libraries again.

**Regression.** At first the task could not find such a module in a directory that the client had added to `sys.path`, as the independent test of
files found. The task now gets that directory, and a module that does not name the variable is shipped as before.
