# A partial rollback doubled rows and dropped attributes

**Found by** the independent test of cells.

**Symptom.** A run that went back repeated an append to a large file or a rewrite through a hard link, and a renamed
directory lost its extended attributes.

**Cause.** Each path was restored independently, and a renamed directory was created again.

**Fix.** No entry is rolled back beside an update that stays. Of several hard links, the earliest capture is written last. A
renamed directory with attributes of its own stays.

**Failed attempt.** Copying the attributes back did not help, because restoring the cell created the directory again.

**Tests.** `tests/outputs/regressions/rollback_is_partial.py --hard-link` and `--attribute`.

The large append of `tests/outputs/regressions/rollback_is_partial.py` needed [a later fix](going-back-repeated-update-in-place.md).

**Cost.** Beside an update that stays, the discarded cells' other files remain too, and the run can fail.
