# A task got the file that had replaced that of a native handle

**Found by** the general test of a checkpoint's lazy values.

**Symptom.** A file is replaced by a rename while an h5py or netCDF4 handle has it open. A task that receives the handle reads the new file.

**Cause.** The check that the path still leads to the open file compared psutil's paths. psutil removes the suffix ` (deleted)` from them.

**Fix.** The descriptor's inode must be that of the path.

**Test.** `test_task_does_not_get_the_file_that_replaced_that_of_a_handle`.
