# A glob of a partner's own outputs fails an edit (open)

**Found by** the independent test of the fixes to bundles and files.

**Symptom.** After a threshold edit, `glob(f"data/map_{threshold}_*")` fails if the author has an unused CSV file in `data`.

**Cause.** Since 174732df, a new pattern fails if it may select omitted files. The bundle records only their suffixes.

**Attempts.** Exempting patterns of the form `prefix*` passed the script. It was not kept, because a widened pattern of inputs would silently select a subset.

**Test.** `bundles/output_pattern_fails_partner_edit.py` in `tests/known_bugs/scripts/`, expected to fail.
