# An edited cell repeated a sample that its function still read

**Found by** the review of the kernel's fixes.

**Symptom.** `samples = add_sample(draw().compute())`, as an edit of the cell that drew the first sample in a subprocess, added that same sample.

**Cause.** An edit takes over the samples of its cell if it rebinds all of its variables unread. That check missed the reads of functions.

**Fix.** `_replaces_results` includes the globals of the functions that the cell names or defines.

**Test.** `test_edited_cell_draws_again_if_its_function_reads_the_earlier_sample` in `tests/notebook/test_equal_cells.py`.

**Cost.** The subprocess calls of such a cell execute again after an edit, also if the function reads only the new value.
