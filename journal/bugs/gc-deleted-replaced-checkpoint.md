# `gc` deleted a kernel's committed result after an edit

**Found by** the comparison of the promises with the manual.

**Symptom.** After an edit and `gc`, the cell's earlier version drew a new sample, against P5.

**Cause.** A kernel's commits were one run, and a commit replaces its run's earlier checkpoint.

**Fix.** A commit that lacks a cell of the previous one begins a new run. One that only adds cells still replaces it.

**Test.** `test_gc_keeps_a_committed_result_after_its_cell_is_edited`.

**Cost.** Each edit, and each new result of a volatile cell, adds a run to the coordinator and to `recell log`, as with `recell run`.
Its results use disk space until `recell prune`. Not measured.
