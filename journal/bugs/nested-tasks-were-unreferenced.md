# GC, export and invalidation missed nested tasks

**Found by** the independent test of bundles and of storage.

**Symptom.** After `gc` or an import, an edit executed nested tasks again, and `invalidate` kept their stale results. A task that submitted
tasks also held back `gc` for 65 s.

**Cause.** No record named a task's nested tasks. Its session ignored the import in use and was never closed.

**Fix.** A task's entry has its own task tree, which the submitter's tree lists as a subtree. The view carries the import's namespace, and
the session ends with the task. GC marks surviving parents before it sweeps tasks. A cell that lacks a nested task discards that task's
ancestors. A parent's key does not include the namespace, so runs with and without an import can still share one.

**Test.** `test_every_kind_of_record_survives_gc_export_and_import` in `tests/gc/test_references.py`, and the invalidation tests there.

**Cost.** GC scans task entries twice, and retention and bundles grow. Not measured.
