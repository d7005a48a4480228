# The second Run All executed an unchanged xarray cell

**Found by** the independent test of clients.

**Trigger.** The import cell has `dask.dataframe`, and xarray plugins such as MetPy are installed.

**Effect.** The expensive cell executed once more per kernel.

**Cause.** The plugins that xarray imported patched watched libraries. The cell depended on their state before that, and was
looked up in the state after it.

**Fix.** The same cell, if it has no import statement and changed no library itself, is also looked up in the state before
those patches. That does not apply once another cell has changed the same libraries, or without cell ids.

**Test.** `test_cell_whose_library_imports_a_patching_plugin_is_restored_in_its_kernel` in
`tests/notebook/test_library_state.py`.

**Cost.** One more lookup for such a cell.
