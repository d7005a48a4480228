# An output database fails a partner's unchanged run (open)

**Found by** the independent test of the fixes to bundles and files.

**Symptom.** The notebook drops and refills a database. If the run that created it failed or was pruned, the partner's run failed for lack of
that file, even after `--with-inputs`.

**Cause.** A database that no saved run created counts as an input that the author updated, and no bundle held such a file.

**Failed attempt.** `--with-inputs` included the file's present content. It was undone, because a partner's run then
[updated a real input twice](included-input-was-updated-twice.md).

**Test.** `tests/known_bugs/scripts/bundle/output_database_fails_partner.py`, also with `--prune` and `--without-inputs`, expected to fail.

**Left.** The exported run opens, reads and writes an existing file whether it
drops the table or extends it. Only a record of the creation tells the two apart, and no checkpoint holds one. Keeping that record outside
checkpoints was not tried.

**Cost.** There is no fix yet, so the author must send the database separately.
