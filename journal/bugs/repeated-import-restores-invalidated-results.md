# Importing a bundle again, under any name, undoes an `invalidate` in the first import

**Found by** an independent test of the cluster under faults. **Open.**

**Trigger.** A user imports a bundle, invalidates a stale cell and recomputes it. A colleague imports the same bundle under another name. The user's
next edit gets the invalidated task results, beside the recomputed ones in one run. With --second-name: the colleague's first run restores the first
user's values, not the author's, with 0 executed.

**Cause.** The namespace is the bundle's digest, so both imports share it. `Importer._try_commit` publishes the discarded task entries again, and they
precede the recomputed ones of the shared namespace. The recomputed cell entry is in the import's namespace, so `EntryLists.add_entry` ignores the
author's.

**Fix.** Not attempted.

**Test.** `tests/known_bugs/scripts/history/repeated_import_restores_invalidated_results.py`, an expected failure.
