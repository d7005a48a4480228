# Excluding a key's variable exported the key's file

**Found by** the independent test of bundles.

**How it showed.** With `--with-inputs --exclude-variable credentials`, the bundle held `credentials.json`. Without the exclusion
it did not.

**Cause.** The sources of secrets were collected from the rewritten cells, and the exclusion had replaced the volatile reason that
marks them.

**Fix.** The gate reads the records before any rewriting. See [the gate](../export-gate.md).

**Test.** `test_excluded_canary_is_not_exported[secret_source]`.
