# A rollback followed a link that had replaced a directory

**Found by** the independent test of cells.

**Symptom.** A run that went back moved the user's originals to its backups, and succeeded.

**Cause.** Paths were examined through a parent that had become a link, and a directory that had replaced a link was emptied.

**Fix.** Such trees are not rolled back, and the files that the cells created stay.

**Tests.** `test_directory_that_became_a_link_keeps_its_files`, and `tests/outputs/regressions/rollback_follows_directory_link.py --copy` and
`--temporary`.

**Left.** If the moved directory had inputs, the run fails and names one.

**Cost.** The discarded cells' files in such a tree remain, and the run fails if it held inputs.
