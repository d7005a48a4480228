# A second import restored a colleague's recomputed cells

**Found by** the independent check of request histories.

**Symptom.** After one user's `invalidate`, an import under another name restored that user's values instead of the author's.

**Cause.** The namespace was the bundle's digest.

**Fix.** Every import's namespace has a suffix from its name. A first fix added it only beside a durable import, so imports that
overlapped still shared one.

**Tests.** `tests/invalidation/regressions/repeated_import_restores_invalidated_results.py --second-name`, `test_second_import_is_independent_of_a_pending_one`.

**Cost.** Its entries are indexed again, and it shares no executed cell with the first import. Its notebook has other metadata, so
`-o` needs another directory.
