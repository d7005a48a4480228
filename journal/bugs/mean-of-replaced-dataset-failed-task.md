# A task could not return the mean of a dataset whose file it had replaced

**Found by** the independent test of recent fixes.

**Symptom.** The task raised `SerializationError` if the file had a scalar coordinate.

**Cause.** The coordinate stays lazy, and [the check for a replaced file](task-dataset-reads-replacing-file.md) refused its file manager.

**Fix.** A lazy variable of up to 64 MiB in a task's argument, global or result is read through the open handle.

**Test.** `test_task_value_keeps_the_lazy_coordinate_of_a_replaced_file`. `test_file_replaced_after_lazy_open_does_not_poison_the_index` expected an open dataset
to read the replacing file, which plain xarray does not. It now expects the old file before `close()`, and each new file after it.

**Cost.** Larger or chunked variables are still refused.
