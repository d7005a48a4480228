# GC deleted a cell's second index key

**Found by** the independent test of storage.

**Symptom.** After `gc`, adding an alias above a cell executed it again.

**Cause.** The checkpoint did not list the rebase key.

**Fix.** Executed and restored cells both list it.

**Test.** `test_every_kind_of_record_survives_gc_export_and_import` in `tests/gc/test_references.py`.

**Cost.** One more index entry for such a cell.
