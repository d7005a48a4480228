# A partner's run failed at the cell that loads a secret

**Found by** the independent test of the documented contracts.

**Symptom.** An unedited notebook failed with `AbsentInputError` for `.env`.

**Cause.** The cell is volatile, so it executed at the partner.

**Fix.** The export indexes a cell whose only volatile reason is an unsaved variable. A lookup takes it only while one of its
files is absent. The variable is then assumed at its digest, and work that finds it unset fails.

**Test.** `test_partner_restores_a_cell_that_loaded_secrets`.

**Cost.** A library that reads such a variable at import or in compiled code finds it unset, as with any differing environment.
