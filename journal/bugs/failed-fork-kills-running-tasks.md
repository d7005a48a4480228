# One failed `fork` killed a worker's running tasks

**Found by** the independent test of limits.

**How it showed.** When the account reached `ulimit -u` for 4 s, running tasks were killed, queued ones failed, and preloading stayed off.

**Cause.** The error ended the fork server, which kills its processes. The worker took that for a crashed import.

**Fix.** The fork server reports that the process lacked resources, and continues. The lease releases its other tasks and tries again for 20 s.
After that the attempt counts as a crash, with a message that names the limit, because blocked parent tasks could hold the processes for good.

One of 15 runs then still had one failed task, whose message was not kept; 20 further runs had none. By reading, the worker's thread pools raised an error
when they could not grow, which failed the task whose result was being saved. They now leave the work to their existing threads.

**Not fixed.** If the worker's own process runs out of descriptors, the lease's tasks still fail with that error. Waiting for
them was tried, and only delayed the error of a deep recursion by 50 s, because its blocked parents hold them.

**Test.** `tests/server/regressions/process_limit_kills_running_tasks.py` and `tests/formats/test_thread_pool.py`.
