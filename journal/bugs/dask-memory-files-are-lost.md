# Files that Dask calls wrote to memory:// vanished

Found by the independent test of Dask.

**Symptom.** `delayed(frame.to_csv)("memory://...")` left no file and raised no error.

**Cause.** Only a step that held a `MemoryFileSystem` object stayed in the kernel. A URL went to a worker, whose memory
received the file.

**Fix.** A task observes each request to fsspec for that file system, so a URL built inside the function counts too.
Without a `Client`, the kernel makes the call.

**Test.** `test_call_writes_to_the_memory_file_system_of_the_kernel` in
`tests/dask_integration/test_process_local_state.py`.

**Cost.** Such calls have no task reuse. Not measured.
