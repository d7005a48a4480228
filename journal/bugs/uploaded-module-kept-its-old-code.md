# Tasks kept the first version of a module that was uploaded twice

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** `client.upload_file` of a module that was edited after a task had used it.

**Effect.** Later tasks ran the old code, without a notice.

**Cause.** The client had imported the module for the first task, and tasks carry the loaded version.

**Fix.** `upload_file` reloads the module if its file differs from the loaded source. Reloading always would make every such cell volatile.

**Test.** `tests/dask_integration/regressions/uploaded_module_keeps_its_old_code.py`.

**Cost.** The cell of the second upload executes in every run.
