# A restored chunked dataset kept its replaced file after `close()`

**Found by** the independent test of recent fixes.

**Symptom.** It had the old values where a plain run reopens the path, and a renamed file stayed locked.

**Cause.** Its closer knew only paths, and skipped every handle of a replaced file, which might belong to another dataset.

**Fix.** Before a cell unlinks the file, the managers in the dataset's layers and their exposed values are assigned to its closer.
A manager closes when all the datasets that share it have closed.

**Test.** `tests/reruns/regressions/closed_dataset_keeps_replaced_file.py` and `test_closing_a_restored_chunked_dataset_keeps_the_replaced_file_of_another`.

**Cost.** One search of those layers for each such unlink.
