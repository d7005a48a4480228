# What a library accessed at import was no input of its users

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A library reads, lists or tests for a file at import, and an edited cell or a task uses it. Or a replay fills a cache with a file's content.

**Effect.** After a change of that file, the cell was restored or the task reused. A task also missed a configuration beside the notebook, and resolved relative paths in the worker's directory.

**Cause.** Only the process that executed the importing cell knew the files, and only the opened ones. A fork server recorded only hidden paths of the home directory.

**Fix.** The tracer attributes accesses to imports, and the cell saves that record. Workers record relative and other tracked paths too, and stop preloading a library whose import depends on the directory. See [the design](../import-records.md).

**Test.** `tests/reruns/regressions/file_read_at_library_import_is_stale.py`, `library_import_probe_is_no_input.py` and `tests/reruns/test_import_inputs.py`.
