# A second import restored a colleague's recomputed cells

**Found by** the independent check of request histories.

**Symptom.** After one user's `invalidate`, an import under another name restored that user's values instead of the author's.

**Cause.** The namespace was the bundle's digest.

**Fix.** It gets a suffix from the name if a durable import under another name has it. Such an import is never attached, so the
digest still identifies an attached bundle.

**Test.** `history/repeated_import_restores_invalidated_results.py --second-name`.

**Cost.** Its entries are indexed again, and it shares no executed cell with the first import. Its notebook has other metadata, so
`-o` needs another directory.

**Left.** Imports that overlap in time, or follow one that is still attached, share a namespace.
