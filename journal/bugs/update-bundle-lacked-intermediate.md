# A `--since` bundle could not be extracted

**Found by** the independent test of bundles.

**How it showed.** `import -o` failed with "The store lacks content", after its commit.

**Cause.** The bundle listed an earlier run's output as a file to extract, but left out its blobs, which the base held. Extraction
reads only the bundle.

**Fix.** Those blobs stay in an update. A bundle that an earlier release wrote in this way must be exported again.

**Test.** `update_bundle_lacks_guarded_intermediate.py`.
