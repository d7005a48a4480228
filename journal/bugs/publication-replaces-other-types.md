# A publication ignored the type of its destination

**Found by** the independent test of cells and tasks.

**Symptom.** A restored write removed the user's directory or link. A task that replaced a link by a directory overwrote the link's target.

**Cause.** The publisher removed any entry of another type, and a change of type recorded no deletion.

**Fix.** A write follows a link as an open would. A directory in the way makes the work execute. A change of type records a deletion.

**Test.** `tests/outputs/regressions/restored_cp_deletes_directory.py`, `tests/outputs/regressions/restored_output_replaces_link.py`, `tests/outputs/regressions/removed_directory_link_is_still_followed.py`.

**Cost.** One `lstat` for each output outside a deleted tree. Not measured.
