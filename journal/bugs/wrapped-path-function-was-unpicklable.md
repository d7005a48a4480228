# A task could not pickle `os.path.exists`

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** `Pool.map(os.path.exists, paths)` in a task raised PicklingError.

**Cause.** The fix of [import-time-file-is-stale](import-time-file-is-stale.md) wraps it in `posixpath`. The wrapper copied the module name `genericpath`, where pickle found the original.

**Fix.** Any wrapper in the standard library whose copied name leads to the original gets the name under which it is installed.

**Test.** `test_task_pickles_wrapped_functions_of_standard_library` in `tests/execution/test_task_imports.py`.

**Cost.** Such a wrapper's `__module__` differs from plain Python's: `posixpath` instead of `genericpath`.
