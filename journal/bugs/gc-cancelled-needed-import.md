# GC removed imports whose blobs were still needed

**Found by** the independent test of bundles.

**Symptom.** An attached `--since` bundle lost its base, and a notebook lost Refs that it had taken from an attached import.

**Cause.** Only the runs in its own namespace kept an import.

**Fix.** An import lists its bases, and a run lists the attached imports on which its commit relied. An attached record of an earlier
release keeps every import.

**Test.** `test_attached_import_keeps_its_base_and_stays_for_runs_that_require_it` in `tests/gc/test_collection.py`.

**Cost.** Such a run keeps all imports that were attached at its commit, until they are copied.
