# A lazy dataset missed writes to its Zarr MemoryStore

Found by the independent test of Dask.

**Symptom.** After an edit of the cell that wrote to the store, the dataset gave the old values.

**Cause.** Every lazy xarray array was taken to wrap a file, so its layer kept a snapshot of the store.

**Fix.** A Zarr store with neither a directory nor a file system counts as a mutable part, and stays in the variable.

**Test.** `test_lazy_dataset_sees_writes_to_its_memory_store` in `tests/dask_integration/test_process_local_state.py`.

**Cost.** Such a store is serialized with its variables. Not measured.
