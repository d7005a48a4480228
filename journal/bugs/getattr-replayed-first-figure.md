# A function with `getattr` made the cell of the first figure run again

**Found by** the independent test of the clients.

**Symptom.** Beside seaborn, a threshold edit replayed the expensive cell that drew the first figure, if any function contained `getattr`.

**Cause.** Reflective code makes `InternalWrites` compare all public lists of watched libraries. The first figure imports Pillow's plugins, which
append to `Image.ID`.

**Fix.** What a library's import does to a list that is a known cache is no write by the cell. A write before or after the import still counts.

**Test.** `test_edit_restores_the_cell_of_the_first_figure[getattr]` in `tests/notebook/test_first_figure.py`.

**Cost.** Those lists are read twice for each outermost import.
