# An output database fails a partner's unchanged run (open)

**Found by** the independent test of the fixes to bundles and files.

**Symptom.** The notebook drops and refills a database. If the run that created it failed or was pruned, the partner's run fails for lack of that file.

**Cause.** Since 41b9c774, a database that no saved run created counts as an input that the author updated.

**Attempts.** None. Removing the check would let a partner compute on an empty input database.

**Test.** `bundles/output_database_fails_partner.py` in `tests/known_bugs/scripts/`, expected to fail.
