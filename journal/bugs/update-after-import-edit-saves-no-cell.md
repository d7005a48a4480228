# Open: a kernel saves no cell after an edit of an import that changes a library

**Found by** the independent test of the kernel's fixes.

**Symptom.** The kernel saves no cell until it restarts.

**Cause.** A local module that changed a library cannot be imported twice, so an edited cell that imports it has no observed inputs.

**Why it is open.** No fix was attempted. Accepting any cell that imports the module would be unsound: its record lacks the files and variables that
the import read, and its change to the library. The edit may also set a variable that the import reads, so the discarded record cannot be copied.

**Test.** `tests/known_bugs/scripts/reruns/update_after_import_edit_saves_no_cell.py`, expected to fail.

**Cost.** There is no fix.
