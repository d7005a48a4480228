# A rollback beside an update in place lost data

**Found by** the independent test of cells.

**Symptom.** A run that went back deleted the backup of an updated database, or put an outdated write-ahead log beside it.

**Cause.** Directory entries were rolled back, although the update that they belonged to stayed.

**Fix.** No entry is rolled back if an update cannot be undone. The run fails if the cells have replaced their inputs.

**Tests.** `test_backup_stays_with_an_update_that_cannot_be_undone`. `tests/outputs/regressions/rollback_corrupts_database.py` passes since
[a later fix](going-back-repeated-update-in-place.md).

**Cost.** Such a run keeps the files of its discarded cells.
