# The first import of a local module counted as a reload

**Found by** the independent test of clients.

**Trigger.** A cell imports a local module after a restored cell that used sqlite3, tqdm or polars.

**Effect.** The cell executed on every edit below it.

**Cause.** `expand_library_imports` inspected the module through `loader.get_code`, which is recorded as an execution.

**Fix.** It compiles the source of a local module itself.

**Test.** `tests/notebook/test_pending_imports.py`.

**Cost.** None.
