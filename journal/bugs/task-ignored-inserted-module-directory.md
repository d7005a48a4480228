# A task's `sys.path.insert(1, directory)` silently gave another module

**Found by** the independent test of the clients.

**Symptom.** A task that inserted a directory at index 1 and imported `model` got the `model` that its client had imported from another directory.

**Cause.** The fix for appended fallback directories searched only the entries before the notebook's directory, which is at index 0 in a task.

**Fix.** Every entry that the task added before the last default one is searched, so the task fails with the documented error. Appended entries still
do not count.

**Test.** `tests/execution/regressions/task_imports_module_of_other_directory.py`.

**Cost.** The task also fails if the client's own entry would have preceded the inserted one, because a task does not have the client's `sys.path`.
