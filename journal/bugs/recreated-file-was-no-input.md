# A file that a task moved and the cell recreated was no input

**Found by** the independent test of the core.

**Symptom.** The cell was restored after the file had changed, and replaced the new content.

**Cause.** Every observation of a path that the cell created counted as one of its own output, whatever the order.

**Fix.** An observation stays an input if the task's result arrived before the cell first created the path.

**Test.** `test_recreated_file_is_an_input_of_the_cell`.

**Cost.** Such a cell executes again whenever the file differs from the one that its task found.
