# A Dask task could not read an fsspec file after its `with` block

**Found by** the independent test of recent fixes.

**Symptom.** Under a `Client`, the task raised "I/O operation on closed file". Dask's own workers reopen the file.

**Cause.** [A closed file loaded closed](idle-fsspec-connection-prevented-reuse.md) in tasks too.

**Fix.** Only a notebook's variable loads closed.

**Test.** `test_dask_task_reopens_a_closed_http_file`.

**Cost.** None is known.
