# A cell that lacked an input kept the file that it had computed

**Found by** the independent test of the operator's tools.

**Symptom.** The first run failed, and the second took that file for a finished intermediate.

**Cause.** The check for absent inputs follows the cell, which writes in place.

**Fix.** If a cell fails with `AbsentInputError`, its file changes and those of its tasks are rolled back, by the code that serves a
run that goes back to an earlier cell. The invalid files move to the backups. A first fix removed only the cell's own new files.

**Tests.** `test_failed_cell_keeps_no_new_file`, `test_failed_cell_keeps_no_file_of_its_tasks`.

**Cost.** Under an import, a kernel also reads the files that a cell replaces, up to 64 MB. The files of the cell's valid tasks are
rolled back too, and its unfinished tasks are cancelled.

**Left.** A replaced file whose content was not captured does not return (`test_failed_cell_restores_a_large_file_that_it_replaced`).
Its invalid version moves to the backups (`test_failed_cell_keeps_no_invalid_version_of_a_large_file`), unless a task wrote it or the cell had read the file.
