# Fixes of the kernel made unchanged cells execute

**Found by** the independent test of the kernel's fixes.

**Symptom.** After `%recell restore` or a move of code, cells counted as equal cells and executed, and a partner did not find them. A retina setting
or `%autoreload` in a profile, a NumPy warning of a persisted array, and a page reload also cost saved cells.

**Cause.** Every execution under another id was another cell, every setting of a profile counted, late warnings made a cell volatile, and any comm
message counted as a callback.

**Fix.** An execution is another cell's only if that cell may still have the source. Figure formats and `autoreload` lines do not count. Late warnings
are filtered and saved. Only comm messages with a handler count.

A cell also prefers the occurrence that it has in the last checkpoint, so a pasted copy keeps its result after the original is deleted.

**Test.** The scripts `restored_cell_executes_as_equal_cell.py`, `moved_cell_is_not_found_by_partner.py`,
`display_setting_in_profile_blocks_partner.py`, `dask_warning_makes_persisting_cell_volatile.py` and `page_reload_changes_unsaved_variable.py` in
`tests/known_bugs/scripts/jupyter/`.

**Open.** With `--new-ids`, the file has ids and the front end sends others without saving. That cannot be told from a pasted copy of the cell, which must
get its own sample, so the cell executes. A file without ids is not affected. `update_after_import_edit_saves_no_cell.py` is open too: a module that
changed a library cannot be imported twice, so an edited cell that imports it has no observed inputs, and the kernel saves no cell until it restarts.
Accepting any cell that imports the module would be unsound: its record lacks the files and variables that the import read, and its change to the library.
The edit may also set a variable that the import reads, so the discarded record cannot be copied. No code was written for it.

**Cost.** A restored figure has the format of the kernel that saved it.
