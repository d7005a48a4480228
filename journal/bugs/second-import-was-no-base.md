# An import under a second name was no base of a later bundle

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Symptom.** `import --attach` refused a `--since` bundle once the base's first name was deleted and collected.

**Cause.** A base was looked up by its digest, and a second import's namespace has a suffix.

**Fix.** Any namespace of that digest serves. The import's record names it, so GC keeps it.

**Test.** `tests/bundle/regressions/second_import_is_no_base.py`.

**Cost.** GC keeps the second import for as long as the later bundle needs it.
