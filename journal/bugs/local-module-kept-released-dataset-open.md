# A local module kept a deleted dataset's file locked

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** With any local module imported, `del dataset` followed by `to_netcdf` on its path raised PermissionError.

**Cause.** The fix of [dataset-in-class-is-closed](dataset-in-class-is-closed.md) searched local modules for other holders. Their `__builtins__`, loggers and
streams lead to the shell, which holds the earlier value, or exhaust the search's limit. Either left the file open.

**Fix.** Variables are searched first, as before that fix. A second search enters the user's classes and modules, but no object of the shell, and its limit does not prevent closing.

**Test.** `test_local_module_does_not_keep_released_dataset_open` in `tests/notebook/test_restored_datasets.py`.

**Regression.** A dataset beyond that limit [was closed](dataset-of-large-module-reads-replacing-file.md).

**Cost.** That regression, and the cost of its fix.
