# A local package that a task imported ignored the variable that the task had set

**Found by** the independent test of clients.

**Trigger.** The module that reads the variable is in a package, is imported indirectly or assembles the name. Or a helper of
the task sets the variable.

**Effect.** The task silently got the module's default.

**Cause.** Only an undotted import, in the assigning function, of a file with the whole name was left to the task. The client
imported all others.

**Fix.** If any code of the task assigns to `os.environ`, an import is left to the task if any local module that it would
first load may read that variable. Counting any use of the environment [caused another bug](late-import-ignores-assigned-threshold.md). A variable that a library or the imported module itself sets in the task is still not
recognized, nor is a relative import in the task's function.

**Test.** `tests/execution/test_late_imports.py`.

**Cost.** Workers must see the files of more such modules.

A relative import was [fixed later](preimport-misses-task-variable.md).
