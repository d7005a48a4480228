# A failed edit discarded an imported cell that read a withheld variable

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Symptom.** The unedited notebook failed from then on.

**Cause.** A local module had other data when imported again without the variable. Only cells with an absent file were spared.

**Fix.** A cell that assumes a withheld variable is spared too.

**Test.** `tests/bundle/regressions/withheld_variable_discards_imported_cell.py`.

**Cost.** No more reruns, but the edit itself still fails until the partner sets the variable.
