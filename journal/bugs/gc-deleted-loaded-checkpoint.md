# GC deleted a checkpoint that a client had loaded

**Found by** the independent test of storage.

**Symptom.** Refs from `load_checkpoint` failed after a prune and `gc`, and a notebook committed them.

**Cause.** Reads stamp nothing.

**Fix.** Loading a checkpoint confirms its blobs and tasks under the session.

**Test.** `test_loaded_checkpoint_outlives_its_notebook` in `tests/gc/test_references.py`.

**Cost.** `load_checkpoint` visits the digest of every blob. Not measured.
