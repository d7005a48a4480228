# One interrupt deleted a variable, broke an import or undid a finished cell

**Found by** the independent test of Jupyter. The case of `%recell restore` was a lead of that test, and is **not fixed**.

**Symptom.** An interrupt while a restored variable loaded deleted it, also from the checkpoint. One during a deferred import left numpy or pandas
unusable until a restart. One during the upload of a cell with unfinished tasks undid the cell. One during `%recell restore` left the kernel with
neither its own variables nor the checkpoint's.

**Cause.** Each operation could be interrupted between two changes that belong together. A group was marked as loaded before the namespace had its
names, so the next capture recorded a deletion. Only the capture of a cell was protected, not its upload.

**Fix.** The first interrupt is deferred during imports, unpickling, binding and the capture of changes between cells, and ignored until a finished
cell is appended. Fetching a value stays interruptible. After a second interrupt or an error, a partly bound group is unloaded, an unfinished import
stays pending, and a cell that could not be uploaded keeps its values in the kernel.

**Later.** An interrupt of `%recell restore` is [another bug](interrupted-restore-lost-variables.md).

**Test.** `test_interrupted_load_keeps_the_variable`, `test_interrupt_waits_for_a_deferred_import` and
`test_fault_during_the_upload_keeps_the_variables_of_a_cell_with_running_tasks` in
`tests/notebook/test_hidden_faults.py`.

**Cost.** An interrupt waits for the import or the unpickling in progress, and stopping a slow save takes two. Not measured. A second interrupt can
still break a native import, as in plain Python.
