# A module's users were restored after the input of an unserializable global changed

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A local module keeps a database connection, or an object with a lock, that it made at import.

**Effect.** The importing cell executed, but the cells that called the module were restored.

**Cause.** Such a global counted only by the module's source.

**Fix.** The importing cell publishes a digest of the import's inputs as a setting, which the module's users read. See [the design](../import-records.md).

**Test.** `tests/reruns/regressions/unsaved_module_global_is_stale.py` and `tests/reruns/test_import_inputs.py`.
