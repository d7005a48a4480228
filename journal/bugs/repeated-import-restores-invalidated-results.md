# Importing a bundle again, under any name, undoes an `invalidate` in the first import

**Found by** an independent test of the cluster under faults.

**Trigger.** A user imports a bundle, invalidates a stale cell and recomputes it. A colleague imports the same bundle under another name. The user's
next edit gets the invalidated task results, beside the recomputed ones in one run. With --second-name: the colleague's first run restores the first
user's values, not the author's, with 0 executed.

**Cause.** The namespace is the bundle's digest, so both imports share it. `Importer._try_commit` publishes the discarded task entries again, and they
precede the recomputed ones of the shared namespace. The recomputed cell entry is in the import's namespace, so `EntryLists.add_entry` ignores the
author's.

**Fix and test.** See [repeated-import-undoes-invalidate](repeated-import-undoes-invalidate.md).
