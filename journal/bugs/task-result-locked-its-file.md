# A task's lazy result locked its file

**Found by** the independent test of cells.

**Symptom.** A program's rewrite of a NetCDF file left 0 bytes, because the kernel opened the file before the program started.

**Cause.** Every deserialized file manager counted as one whose original had the file open.

**Fix.** It counts as closed, unless it is part of a restored variable or the copy of a live manager.

**Test.** `test_lazy_task_result_does_not_lock_its_file`.

**Cost.** A task's lazy result that was never read does not keep a file that a cell deletes.
