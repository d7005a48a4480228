# A repeated import undid `invalidate`

**Found by** the independent check of request histories.

**Trigger.** A user invalidated a cell of an import. A colleague imported the same bundle under another name.

**Effect.** The next edit used the invalidated task results beside the recomputed ones.

**Cause.** Both imports share the namespace, and the second published the discarded entries again.

**Fix.** An import skips each entry that is listed under its key's RETIRED key. `gc` keeps that list for as long as a live record names
the absent entry.

**Rejected.** Publishing nothing in a second import, which is also the repair for lost entries. A namespace for each name, because the
namespace also identifies the attached bundle.

**Cost.** One more index lookup for each imported entry.

**Test.** `tests/invalidation/regressions/repeated_import_restores_invalidated_results.py`.

**Second attempt.** A lookup also discards a cell whose content is lost, so importing again no longer repaired it
(`tests/bundle/regressions/repeated_import_does_not_repair_lost_cell.py`). Such an entry is now flagged before it is discarded, and so differs from the imported
one.
