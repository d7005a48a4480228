# A failed edit discarded an imported cell

**Found by** the independent test of the operator's tools.

**Symptom.** The unedited notebook failed from then on.

**Cause.** A local module could not be imported again without its settings file, and the cell was taken for outdated.

**Fix.** A cell with an absent input is not discarded.

**Test.** `tests/bundle/regressions/failed_edit_discards_imported_cell.py`.

**Cost.** No more reruns, but the edit itself still fails until the partner has the file.
