# GC removed the import of a run that had not committed

**Found by** the independent test of the cluster under faults.

**Symptom.** The run committed, and the next one failed on inputs that the import had assumed.

**Cause.** Only committed runs kept an import record.

**Fix.** A session protects the details of its import, and its commit restores a removed record.

**Test.** `test_run_restores_the_import_that_gc_removed_before_its_commit` in `tests/gc/test_references.py`.

**Cost.** One catalog read per commit under an import. Not measured.
