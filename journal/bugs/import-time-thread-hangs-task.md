# A task hung on a thread that a library started at import

**Found by** reading the fork server's code; the independent stress test reproduced it.

**Trigger.** An installed module starts a thread when it is imported, such as those of `multiprocessing.pool.ThreadPool` or a queue consumer.

**Effect.** A task that waited for the thread never ended.

**Cause.** The fork server imported the module, and a fork copies no threads. Only `ThreadPoolExecutor` was repaired.

**Fix.** The fork server notes each package whose import leaves any other Python thread. Its processes then run no task, and the worker replaces it.
From then on, task processes import that package for themselves.

**Test.** `tests/execution/regressions/import_time_thread_hangs_task.py`.

**Cost.** The worker's fork servers restart once for each such package. Its tasks have only the common libraries preloaded. Not measured.
Native threads are not counted: OpenBLAS starts them at import, and restarts them after a fork.

**Native threads.** Icechunk starts 32 tokio threads on import, which Python does not list, so every Dask read of a repository hung.
Counting all native threads would also have kept numpy out of the fork server, since OpenBLAS starts one for each core. But OpenBLAS stops them before a fork.
So a package counts if a new native thread survives a trial fork. Of 21 common libraries, only jemalloc's background thread does, in pyarrow and polars, and
jemalloc handles a fork itself. An Icechunk notebook and a VirtualiZarr notebook then gave plain Python's answers and reused their tasks, also after the data changed.
Their stores have native state, so the cells that open them are replayed or executed.
