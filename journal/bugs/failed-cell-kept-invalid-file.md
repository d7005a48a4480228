# A cell that lacked an input kept the file that it had computed

**Found by** the independent test of the operator's tools.

**Symptom.** The first run failed, and the second took that file for a finished intermediate.

**Cause.** The check for absent inputs follows the cell, which writes in place.

**Fix.** The files that the cell created move to the backups. They stay if it also deleted a file, because they may be moved
originals.

**Tests.** `test_failed_cell_keeps_no_new_file`, and `bundles/absent_input_check_is_incomplete.py --guard`.

**Left.** The files of its tasks, and those that it replaced, stay (`--task-guard`).
