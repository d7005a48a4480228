# A closed dataset had its file open once it was restored

**Found by** the independent test of the clients.

**Trigger.** A cell reads a variable inside `with open_dataset(path)`, and is restored. A later cell uses the dataset and writes
`path`.

**Effect.** `PermissionError`. A subprocess truncated the file to 0 bytes, and then failed to lock it.

**Cause.** Loading the variable refilled its array cache from the file, and left that open. A chunked dataset was not saved as closed
at all.

**Fix.** The files of closed datasets are closed again after their caches are filled. A chunked dataset's closer records that it was
called.

**Test.** `test_closed_dataset_does_not_lock_its_file` in `tests/notebook/test_restored_datasets.py`.

**Cost.** A later read of such a dataset opens its file again; not measured.
