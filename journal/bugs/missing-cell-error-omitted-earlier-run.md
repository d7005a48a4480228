# The error for a missing cell named no earlier checkpoint

**Found by** the independent test of Jupyter.

**Symptom.** The author restarted the kernel and ran cell 1. A colleague's `%recell restore NAME 8` then failed with a remedy that only the author
could use.

**Cause.** The newest checkpoint had one cell, and the message described only that checkpoint.

**Fix.** It also names `NAME~1` and `recell log`.

**Test.** `test_cell_with_an_unsaved_edit_is_current_only_in_the_kernel` in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** None.
