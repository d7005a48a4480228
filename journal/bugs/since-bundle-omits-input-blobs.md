# `export --since` left out blobs that the base held only as inputs

**Found by** the independent test of bundles.

**Trigger.** The base had `--with-inputs`, and the new run saved content equal to an input.

**Effect.** No cluster could import the new bundle.

**Cause.** Any blob of the base counted as present, but an import does not store input packs.

**Fix.** Only the blobs of the base's other packs are left out.

**Test.** `tests/bundle/regressions/since_bundle_omits_blobs_of_included_inputs.py`.

**Cost.** Such a blob is in both the base and the new bundle.
